# A refused message keeps its number, and a blank fills it

## The problem

The gate takes each of a seat's numbers once and in order, which is what makes retries harmless. But a
message can be refused for good, by size or by policy, with later ones already in flight behind it. It
must fail without wedging them.

## Options

These were weighed on paper, for correctness alone.

1. **Drop it and renumber the rest.** Message 6 becomes 5, and is saved. A delayed copy of it, still
   numbered 6, is now exactly what the gate wants next. Everyone reads it twice.
2. **Let the relay burn the number.** Then a gap in a sender's numbers is normal, and receivers can no
   longer catch a relay that drops messages.
3. **Send a blank under the same number.** Nothing else moves. Whichever of the two reaches the log
   decides whether the user is told "saved" or "failed", so even a false refusal gives a true answer.

## The choice

The third. It costs one tag byte in every plaintext, which also carries a group's name.

A sender that the policy has silenced cannot post a blank either. For that case the protocol changed:
a new policy closes the window, as a removal does. The commit then proves that no ciphertext in flight
can ever be taken, so all of them fail together and their numbers are free.

A device knows its own records by a fingerprint of each ciphertext that it made, and not by number. A
phone restored from a backup would otherwise take its former self's message 5 as the acknowledgement of
a new message 5, which would vanish. As it is, an unknown record in its own name makes it rejoin.

## What remains

A message that was queued when a backup was taken, and sent afterwards, is sent again on restoring.
Nothing in the backup can tell, and a repeat seemed better than a loss.

# After a break in the log, a member that the device knew must vouch for the tree

## The problem

A device whose records have expired gets a tree from the relay. Every leaf in it can be genuine and the group still
forged: any enrolled device can make a group under the real id, and add the real members by their key packages. The
device rejoined it and sent its queue. There was only an alarm, which a relay could avoid by keeping it out for 15 days.

Looking for the same hole elsewhere found it three more times: a new Seat offered during the gap, a Welcome after a real
removal, and a real but old tree, offered with an "expired" Welcome. Rejoining after poison or a restore, and a reseat, are
sound, as the device judges every commit throughout.

## Options

*Only the last was built.*

| | Against it |
|---|---|
| Always ask the user | People would learn to say yes. |
| Keep every commit for ever, so that the chain can be checked | Expired data must free its space. |
| A lasting secret, handed on in Welcomes | Everyone who was ever a member has it, and other clients must carry it. |
| Require a known signer of the current GroupInfo | It fails whenever a newcomer happened to commit last. |
| **Require a known member's signature anywhere in what is kept, and otherwise ask** | The search can cost what a 29-day absence does. |

## The choice

The last. MLS signs each GroupInfo, commit, Update and message over the group's context, which covers the tree and the
policy, and later commits are judged as usual. Members rotate weekly, so any known member that has been online supplies
one. The device tries the current epoch first, which is the usual case and costs nothing more.

Two rules keep a forgery from being laundered through an honest member:

- A device in doubt signs nothing over the tree. So it does not even rejoin, and misses messages until the doubt ends. One
  that was added again reads at once.
- A member that was never seen to act is no witness, as its own first Welcome may have been forged. A tree with no stranger in it
  needs no witness.

The device keeps 16 bytes of each member's key for this, also for a group that it has left.

A claim of expiry that the device's clock and the relay's own both contradict is now refused, and the keys are kept. One clock
is not enough: a phone's may be wrong by weeks.

## How often the user is asked

In 11,000 seeds of the simulator, whose groups are tiny and change very fast, 4 of 221 rejoins and 554 of 70,618 joins were still
in doubt ten seconds after the faults ended. We have no figure for real groups.

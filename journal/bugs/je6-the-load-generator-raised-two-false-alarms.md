# The load generator raised two false alarms

Bug: JE6

Found by: the independent check of the record at `8c198bde`.

**How it showed.** One run with poison was called forked (P5), though all secrets agreed. In two runs of five days, the attacker opened records after a removal (P6).

**Cause.** A victim that was reseated had missed commits, and its tally of the members lacked them. The removed devices had been added again, by the same last-resort key package, and the attacker went on into that second seat.

**Fix.** The tally starts afresh after any gap. The attacker skips the commits after which its device has a seat under a key that it holds, and still tries every later message.

**Test.** None in the project. Those three runs were repeated.

# The load generator raised two false alarms

Bug: JE6

Found by: the independent check of the record at `8c198bde`.

**How it showed.** One run with poison was called forked (P5), though all secrets agreed. In two runs of five days, the attacker opened records after a removal (P6).

**Cause.** A victim that was reseated had missed commits, and its tally of the members lacked them. The removed devices had been added again, by the same last-resort key package, and the attacker went on into that second seat.

**Fix.** The tally starts afresh after any gap. The attacker tries no commit from one that adds its device with a key that it has, and still tries every later message.

**Test.** None in the project. Those three runs were repeated.

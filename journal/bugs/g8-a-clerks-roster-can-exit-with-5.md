# A roster denied work that it had queued

Bug: G8

Found by: the independent test of membership at `414cbc76`.

The relays stalled, and `roster apply` exited with 5, "nothing was done". The clerk deleted a wrong row and ran it again. That said "nothing to do", yet added the deleted person.

**Cause.** A timeout after writing was reported like one before, and the next run finished what was queued without a word.

**Fix.** Such a run exits with 10. It and the next name the queued additions, and say how to call them off. The same fault in `clerk invite` is J7.

**Test.** `a_roster_that_leaves_additions_queued_says_so_and_so_does_the_next`.

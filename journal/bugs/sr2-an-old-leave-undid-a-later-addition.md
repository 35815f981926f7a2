# After two restarts, an old leave undid a later addition

Bug: SR2

Found by: the independent test of the fixes to restores and clocks.

Open: Somebody who left unknown to the restarter, was added again, and is away until a second restart, leaves that group again. Add her once more.

**How it showed.** Cy leaves and stays away. The group is restarted without him, Ana adds him, and it is restored and restarted again. His device leaves as it connects.

**Cause.** [UO1](uo1-a-member-away-through-two-restarts-forgot-who-had-gone.md)'s fix carries a leave through a missed group, and the second restart seats him in its first commit.

**Fix.** It is not carried if the log may have had it, and the first restart was from a later epoch.

**What is left.** If the restarter had not read it, his device is given the same ids and tree whether the first restart kept him or he was added again. Only the lost group's first commit differs. It goes by his own last word, as the other choice is UO1, in which he is put back unasked. Everybody is shown that he has left.

**Tests.** `a_leave_that_the_first_restart_knew_of_undoes_no_later_addition`. `nor_does_one_that_only_the_backup_knew_of` is expected to fail.

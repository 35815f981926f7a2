# A restart added by name somebody who had gone, past the hold of those who saw her go

Bug: VR3

Found by: the independent test of the fixes to restarts and revocations.

**How it showed.** Fay leaves, unknown to the restarter, and changes phones after the restore. Cy, who saw her go, sends to her new phone.

**Cause.** [YR3](yr3-a-restart-left-out-whoever-had-changed-phones.md)'s fix added her in a second commit, and members check only the first.

**Fix.** All of a restart's additions are one intent, and so one commit.

**Test.** `audit/bugs/restores/vr3_a_restart_adds_a_leaver_by_name_past_the_hold.py`.

# A member who was added late to a restarted group removed its newcomers

Bug: VR1

Found by: the independent test of the fixes to restarts and revocations.

**How it showed.** Cy is left out of a restart, and added by hand after Zoe. His device takes Zoe for somebody who had gone, and removes her or holds his messages.

**Cause.** It suspected all who came no later than it did.

**Fix.** It suspects only those whose places began in the first commit. A restarter of 0.2.0 may reserve places in a second, and those are not checked.

**Test.** `audit/bugs/restores/vr1_a_late_member_removes_a_restarted_groups_newcomers.py`.

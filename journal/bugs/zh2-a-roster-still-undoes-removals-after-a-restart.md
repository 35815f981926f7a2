# A roster can still undo a removal after a restart

Bug: ZH2

Found by: the independent test of the fixes to clocks and restarts.

**How it showed.** Eve is removed, and the group is restarted without her. The clerk's timeline has no commit that shows her going, and the roster adds her.

**Cause.** A device that is seated by a restart's first commit takes itself to have seen all of the group's history. It cannot tell that an id continues a group which it never had.

**Fix.** The Entry of a restarted group names its predecessors, and the last epoch that the latest is known to have had. A device that has not read so far counts that history as forgotten. A roster also refuses whoever this device's own restart left out, and anybody whom it knew there and another's restart left out.

**Cost.** On a device that did not make the restart, somebody whose account the restore lost must be added by hand.

**What no fix can end.** Somebody whose account was lost too, and whom the clerk's device never saw, looks like a new person.

**Tests.** `after_a_restart_a_roster_brings_back_only_those_whom_the_restore_lost`, `a_clerk_who_did_not_see_a_restarted_groups_past_brings_nobody_back`, and `audit/bugs/restores/zh2_a_roster_still_undoes_removals_after_a_restart.py`.

# A roster can still undo a removal after a restart

Bug: ZH2

Found by: the independent test of the fixes to clocks and restarts.

Open: After a restart, a roster can bring back a removed person if the clerk's device never had the old group, or neither read the removal nor made the restart.

**How it showed.** Eve is removed, and the group is restarted without her. The clerk's timeline has no commit that shows her going, and the roster adds her.

**Cause.** A device that is seated by a restart's first commit takes itself to have seen all of the group's history. It cannot tell that an id continues a group which it never had.

**Fix.** In part: whoever this device's own restart left out is refused. The rest needs the Entry to name the predecessor.

**Tests.** `after_a_restart_a_roster_brings_back_only_those_whom_the_restore_lost` has that part. `audit/bugs/restores/zh2_a_roster_still_undoes_removals_after_a_restart.py` is expected to fail.

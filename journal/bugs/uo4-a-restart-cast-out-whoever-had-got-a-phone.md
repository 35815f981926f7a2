# A restart cast out whoever had got a phone while the group was frozen

Bug: UO4

Found by: the independent test of the operator's tools at `3a89e705`.

**How it showed.** Eve changes phones between the restore and the restart. A second admin's device removes the new one, and every other member's messages wait.

**Cause.** Members took any device of the first commit that they lacked for one that had been removed. [VR3](vr3-a-restart-added-a-leaver-past-the-hold.md)'s fix had put new phones there too.

**Fix.** A member suspects a device only if it has read further than the restarter, and then goes by the removals that it remembers. If it was not there for all of those, it still suspects any whose invitation is neither unspent nor later than the restore.

**Tests.** `whoever_gets_a_phone_while_a_group_is_frozen_is_not_taken_for_a_removed_device`, and `audit/bugs/restores/uo4_a_restart_casts_out_whoever_got_a_phone_while_it_was_frozen.py`.

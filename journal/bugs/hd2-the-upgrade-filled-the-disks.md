# The upgrade filled disks of the advised size

Bug: HD2, ED5

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** At a steady rate, files were refused 24 days after an upgrade, and messages after 30.

**Cause.** [SD4's fix](sd4-an-upgrade-held-no-paused-request.md) held all history for 31 days, so it grew to 62.

**Tried.** Once files were refused, the upgrade held only 47 days. That could lose messages, and disks of the advised size still refused files (ED5).

**Fix.** A relay refuses to upgrade a disk without room for the hold, unless the operator accepts that.

**Test.** `a_disk_without_room_for_the_held_history_is_left_as_it_is_unless_the_operator_accepts_that`. [`hd2_an_upgrade_fills_the_disks.py`](../../audit/bugs/releases/hd2_an_upgrade_fills_the_disks.py) gives the room that is asked for, and plays the month.

**Proof,** that the hold cannot give way without a loss. A device may have paused a request 15 days before the upgrade, connected on its day, and return 30 days later. Those messages are promised ([FC1](fc1-a-paused-request-expired-during-an-absence.md)).
The relays' stored data is the same whether or not there is such a device, in any group, so they must keep all 47 days. On disks without that room something must be refused, and a file's sender is told so.

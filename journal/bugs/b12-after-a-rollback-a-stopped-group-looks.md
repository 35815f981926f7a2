# After a rollback, a device whose removal was lost is not warned

Bug: B12

Found by: the independent test of upgrades at `414cbc76`.

Open: A device whose removal a restore of every relay has lost is not warned, and does not prove the rollback to the operator.

A stopped group also looked healthy to all but `read`. That is fixed.

**Cause.** A rollback was no kind of `Trouble`. A removed device forgot the stamp of its last record, and relays judge only the stamps of groups that are followed.

**Tried.** A rollback is now `Trouble::RolledBack`, which `groups`, `show` and `send` tell of. A removed device keeps its stamp, and a gateway passes on a verdict for a group that is not followed.
What is left is for `covering_cursor` to carry that stamp, and for the gateway to have a Hello's unfollowed cursors judged.

**Test.** `a_group_that_has_been_rolled_back_is_in_trouble_and_can_be_left` and `a_group_that_a_restore_has_stopped_or_lost_says_so_and_can_be_left`. `a_device_whose_removal_was_lost_is_warned` is expected to fail.

# A device waited to make a group that was long over

Bug: N34

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In the simulator, a device whose clock was 40 days ahead was restored from a backup in which it was still making a group. The original had made the group and left it,
and those records had expired. The device asked to create it over and over, and its messages and wishes did not end.

**Cause.** A device believes that its seat is forgotten only if the last record that it read may have expired. With none read, it went by its own clock at the founding.

**Fix.** A relay denies a seat only in a group that it has, so a founder that is denied repeatedly takes the records to have expired, whatever its clock said.

**Cost.** None.

**Tests.** `a_device_that_is_restored_to_making_a_group_that_is_long_over_stops_waiting`. `a_group_that_was_made_offline_long_ago_is_not_lost_while_its_creation_is_put_off` guards the other side.

# A restore could be dated before its backup

Bug: RR3

Found by: the review of restores at `598afa08`, by reading.

**How it showed.** It was not run. Under slow clocks, a phone that had enrolled and left a group just before the backup would count as newer than the restore, and be offered a seat in the restarted group.

**Cause.** Whether a device came from the backup is judged by the time at which the restore began, and that was whatever the new cluster's clocks showed.

**Fix.** A restore is dated after every device list in the backup, the file's own date and the operator's clock. See [the decision](../decisions/a-cluster-has-one-phase.md).

**Test.** `a_restore_is_dated_after_its_backup_although_every_clock_is_behind`, and `a_restore_begins_no_earlier_than_it_is_told_and_moves_the_time_only_a_little`.

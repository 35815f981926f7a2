# A rollback to a backup of 2 to 24 hours was never noticed

Bug: XC1

Found by: the independent test of the core at `598afa08`.

**How it showed.** Every relay was put back from a backup six hours old. A device that had read three lost messages got only the last two of five later ones, with no gap or alarm. A lost removal gave one epoch two commits. `admin status` exited with 0.

**Cause.** A stamp counted as lost only between two leaders' entries. The restored cluster took the backup's age for a leap of its clocks, so that interval was seconds long. The tests missed it because they set `HAWSER_FOLLOW_CLOCK_LEAPS`.

**Fix.** [A record names its branch](../decisions/a-record-names-its-branch.md).

**Test.** `a_rollback_to_last_nights_backup_is_noticed_with_default_settings`, `in_random_histories_a_stamp_is_refused_exactly_if_its_record_was_lost`, and `audit/bugs/core/xc1_a_rollback_of_over_two_hours_is_never_noticed.py`.

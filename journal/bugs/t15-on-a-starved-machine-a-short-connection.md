# Just after an outage, a short connection left another group's old messages to expire

Bug: T15

Found by: repeating the new tests at low priority, under a load of 120.

**How it showed.** `whatever_connects_reads_other_groups_old_backlogs_or_warns_of_them` failed once, with a gap.

**Cause.** A backlog's age was judged by the log's time, which lags just after an outage. An old backlog then looked new, and the command did not stay for it.
We first guessed, wrongly, that the wait had ended after its 5 s without progress.

**Fix.** The age is judged by the later of the log's clock and the device's. A backlog also stays overdue while its group is being followed again.

**Test.** That one, and those in `crates/device/tests/core/visits.rs`.

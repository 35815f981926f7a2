# An outsider rewrote a live group in later backups

Bug: XG7

Found by: the independent test of the guards at `598afa08`.

**How it showed.** On a cluster that had once been restored, an outsider reported a roll under a live group's id. After the next restore, in 7 runs of 13, the group's restart seated somebody who had been removed before the backup.

**Cause.** The report made a frozen group beside the live one. The backup saved both, and the restore kept whichever page was applied last.

**Fix.** An id is live or frozen, never both. A report of a live group is refused, and so is a Create of a frozen one. If the two race into the log, or an earlier release has stored both, only the live group is ever read.

**Test.** `a_live_group_is_never_frozen_too`, and `a_frozen_groups_id_is_taken_only_by_a_founder_who_was_alone_in_it`.

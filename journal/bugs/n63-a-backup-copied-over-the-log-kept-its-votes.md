# A backup that was copied over the log kept its votes

Bug: N63

Found by: a trial on real files; by whom is not recorded.

**How it showed.** On real files, an older copy of the log was put back with the newer files left beside it, as `cp` and `tar` leave them. A shard had lost its last
entry, and the process would have kept its replica ids all the same. Such a voter can fork a shard.

**Cause.** The [witness](r21-a-restart-stops-a-bare-majority.md) vouched for the log's last write, which was in a newer file. An older file that ends early, on a record's
boundary, shows as damage only if some shard is left with a gap in its entries.

**Fix.** Each write also records a checksum of every shard's state, snapshot and last index. A log that no longer matches it has no stamps, so the process draws new ids.

**Cost.** About 25 more bytes in each write. The checksum does not cover the entries themselves. It would miss a lost write that only replaced uncommitted entries, if the shard was appended to
afterwards. [Another check](n107-a-backup-brought-back-overwritten-entries.md) finds those.

**Tests.** `a_backup_that_is_copied_over_the_log_does_not_end_with_the_last_write` fails without the fix. `purges_and_installed_snapshots_leave_a_log_its_stamps` shows that a sound log still matches.

Checked independently. The case that the checksum misses was reproduced, and is worse than a kept vote, so it was fixed as N107. No other fault was found by reading.

# A backup that was copied over the log brought back overwritten entries

Bug: N107

Found by: an independent check of the fix of N63, which reproduced a case that that fix misses.

**How it showed.** On real files, a backup held entries that were never committed. The next leader replaced them, and the log went on in a newer file. The backup was then copied over the directory, as `cp` and `tar` do, and the log opened as sound
with the old entry followed by the new leader's. Raft compares only the ends of logs, so the node would have applied an entry that no other did. That last step was not run.

**Cause.** A lost write shows as a gap, or in the [checksum of each shard's last state](n63-a-backup-copied-over-the-log-kept-its-votes.md). One that only replaced entries, in a shard that was appended to afterwards, shows in neither.

**Fix.** Each write says how many writes have replaced entries or installed a snapshot, and each of those leaves its number under a key of its own. A log that lacks any of them is damaged, so it is set aside and the node catches up afresh.

**Cost.** About ten more bytes in each write. Each write that replaces entries also leaves a small key for the life of the log, on disk and in memory. Such writes follow only a change of leader or a snapshot from a peer.
At first only the last 256 keys were kept, so a lost write was missed if that many of its kind had followed while its file was kept.

**Tests.** `a_backup_that_is_copied_over_the_log_does_not_bring_back_overwritten_entries` fails without the fix, and `nor_does_it_however_many_writes_have_replaced_entries_since` fails if only 256 keys are kept. `a_log_that_is_cut_again_and_again_is_not_taken_for_damaged` passes.

**Independent check.** While 256 keys were kept, 116 seeds of random cuts, installs, trims, purges and torn writes reopened a log 60 times each. It was never taken for damaged, and always had the right entries and state. Such runs found [two](n124-a-purge-met-a-write-that-replaced-entries.md) [other](n129-overwritten-entries-came-back-beyond-a-gap.md) bugs.

Keeping every key was checked independently too. A log with 300,000 such writes, purged and reopened along the way, was never taken for damaged. It took 8 MB, and half a second to open.
But the keys had changed while the directory's format number had not, so a sound log with 256 such writes from the earlier program was taken for damaged. The number is now 6, and an older directory is refused and left alone.
`a_directory_of_format_5_is_refused_and_not_set_aside` fails without that. `another_nodes_directory_is_refused_and_left_alone` expects the new number.

A second independent attack, on real relays, found nothing. A check and a start both refuse a directory of the older format.

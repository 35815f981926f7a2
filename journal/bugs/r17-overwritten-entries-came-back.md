# Overwritten entries came back after a restart

Bug: R17

Found by: the independent review of `48cb672` (consensus).

**How it showed.** After a restart, a log ended in entries of term 1 that had never been committed, behind a snapshot of term 2.

**Cause.** A purge had copied an uncommitted tail to `raft-engine`'s rewrite queue. That a later append cut it off was recorded only
by that append. Once the log was trimmed to its very end, the append's file was purged too, and the engine found the old tail again.

**Fix.** Each append also stores the index of its last entry under a key, which purges preserve. A log ends there at the latest. The old
entries that the engine still finds are never read as part of the log, and the next append cuts them off again.

**Cost.** About 20 bytes for each shard in each write, and one more key on disk.

**Test.** `entries_that_were_overwritten_do_not_come_back_after_a_restart`.

**The same cause by another path.** The engine forgets a trim in the same way. If a quiet shard's log had grown past the copied entries, and was then trimmed to its
end, a restart found entries that ended before the snapshot. The next append would have left a gap, which the engine refuses with a panic, so the relay exited
on a sound disk. An append beyond a gap now drops what lies before it. The test is `a_log_whose_trimmed_entries_came_back_can_be_appended_to`.

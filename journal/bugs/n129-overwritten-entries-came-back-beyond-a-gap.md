# Overwritten entries that came back beyond a gap stopped the node

Bug: N129

Found by: an independent check of the fix of N107, with random runs on real files.

**How it showed.** On real files, one seed of random cuts, trims, purges and restarts ended with a write that failed, on which a node exits. Nothing had been written, so the next process would have found the same log.

**Cause.** A long uncommitted tail was replaced by fewer entries, and all of those were trimmed. `raft-engine` forgets such a cut when it opens the log, and finds the part of the old tail whose file has not been purged.
The driver knew where the log really ended, but the engine panics at an append before its first entry.

**Fix.** Before such an append, the write drops all that the engine has found, as it already did if that ended too early.

**Cost.** None.

**Test.** `a_log_whose_overwritten_entries_came_back_beyond_a_gap_can_be_appended_to` fails without the fix. With it, that seed passes, and so did about 1,450 more.

**Independent check.** The [same random runs](n124-a-purge-met-a-write-that-replaced-entries.md) found nothing. By reading the engine's recovery, the added trim is replayed only along with the append that follows it, so it drops no live entry.

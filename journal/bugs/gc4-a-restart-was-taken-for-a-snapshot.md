# A plain restart was taken for a snapshot

Bug: GC4

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** With syncs of 100 ms, a restarted relay exited as resumed from a snapshot, and lost its votes.

**Cause.** N44's fix put the count of writes in the restart marker before adding the write in hand. So the next process began one below what its peers had heard.

**Fix.** The marker counts its own write.

**Test.** `a_restart_on_a_slow_disk_is_not_taken_for_a_snapshot`.

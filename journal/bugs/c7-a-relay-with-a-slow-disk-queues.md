# A relay with a slow disk queues files in memory without bound

Bug: C7

Found by: the independent test of the core at `414cbc76`.

**How it showed.** A relay with a slow disk pulls fragments of files as fast as they come, and queues them in memory.

**Cause.** A holder pulled every fragment that it was offered, up to a count, and all waited for the disk in one queue.

**Fix.** It pulls no new segment's fragment while 64 MiB wait for its disk, and no repair's while 16 MiB do. Repair makes good the rest.

**Cost.** A slow node falls behind in history sooner, in place of holding that in memory.

**Test.** `a_disk_that_falls_behind_is_given_a_bounded_amount_and_is_repaired_later` in [`changes.rs`](../../crates/archive/tests/archive/changes.rs).

# No change of nodes completes while the first shard's leader has a full disk

Bug: S12

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** No change of the nodes completes while shard 0's leader has a full disk.

**Cause.** A node that lacked any fragment itself vetoed every verdict, and only shard 0's leader completes changes.

**Fix.** Its lack vetoes only a verdict that counts it as a holder.

**Test.** `a_node_that_is_full_allows_a_change_that_does_not_count_on_it` in [`changes.rs`](../../crates/archive/tests/archive/changes.rs).

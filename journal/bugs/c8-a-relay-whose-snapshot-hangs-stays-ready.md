# A relay whose snapshot hangs stays ready

Bug: C8

Found by: the independent test of the core at `414cbc76`.

**How it showed.** A relay whose snapshot's sync hangs stays ready, and never trims its log again.

**Cause.** Only writes of the log were timed.

**Fix.** A node takes itself out once snapshots have waited for a minute with no answer from the disk. One thread saves and loads them and purges the log, so that covers all three. A disk that says it has no room has answered.

**Test.** `a_node_whose_snapshot_hangs_takes_itself_out` in [`slow_disks.rs`](../../crates/cluster/tests/cluster/scenarios/slow_disks.rs).

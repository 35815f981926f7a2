# A relay whose snapshot hangs stays ready

Bug: C8

Found by: the independent test of the core at `414cbc76`.

**How it showed.** A relay whose snapshot's sync hangs stays ready, and never trims its log again.

**Cause.** Only writes of the log were timed.

**Fix.** Once snapshots have waited for a minute with no answer, the node's disk counts as slow, and it takes itself out when its log has also grown by 16 MiB. One thread saves and loads them and purges the log, so that covers all three. A disk that says it has no room has answered. Failing on the time alone came first, and stopped a quiet node whose snapshot was only slow.

**Test.** `a_node_whose_snapshot_hangs_is_called_slow_and_takes_itself_out_once_its_log_has_grown` in [`slow_disks.rs`](../../crates/cluster/tests/cluster/scenarios/slow_disks.rs).

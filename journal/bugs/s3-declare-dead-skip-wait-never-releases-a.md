# `declare-dead --skip-wait` never releases a cold start

Bug: S3

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** `declare-dead --skip-wait` withdraws its own order, so it never releases a cold start.

**Cause.** The option added a change about the dying node, and a later request about a node dropped the earlier.

**Fix.** No request drops a death, and the command gives no such change.

**Test.** `no_later_change_of_a_node_withdraws_its_death` in [`orders.rs`](../../crates/cluster/tests/cluster/scenarios/orders.rs).

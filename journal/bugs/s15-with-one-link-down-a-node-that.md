# With one link down, a node that the cluster needs is called spare

Bug: S15

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** With one link between two nodes down, status, `wait` and the metrics say that a node is spare. Restarting it stops the cluster.

**Cause.** A node counted the peers that it heard, and did not know whether they heard each other.

**Fix.** Each node tells the others whom it does not hear, and [one rule](../decisions/one-rule-for-spare-nodes.md) counts only nodes that are all linked. Status names the pair, and `wait` waits.

**Cost.** The datagrams between nodes have format 3.

**Test.** `of_two_nodes_with_no_link_only_one_counts` in [`spares.rs`](../../crates/cli/tests/relays/spares.rs), and `as_many_nodes_as_are_called_spare_can_be_lost` in [`tests.rs`](../../crates/relay/src/admin/impairment/tests.rs).

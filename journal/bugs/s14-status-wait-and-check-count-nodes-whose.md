# Status, `wait` and `--check` count nodes whose certificates have expired

Bug: S14

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** `status`, `wait` and `--check` count nodes whose certificates have expired, and the restart that they allow stops the cluster.

**Cause.** Open links outlast a certificate, so such a node looked sound to its peers. Only its own status said otherwise, which operators could no longer ask for.

**Fix.** Each node tells its peers, and [one rule](../decisions/one-rule-for-spare-nodes.md) leaves it out. Status names it, and `wait` waits.

**Cost.** The datagrams between nodes have format 3.

**Test.** `a_node_whose_certificate_has_expired_is_no_spare` in [`spares.rs`](../../crates/cli/tests/relays/spares.rs).

# `relay --check` counts a node with a full disk as spare

Bug: S4

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** `relay --check` gives no warning when the spare node is lost to a full disk, and the reboot stops the cluster.

**Cause.** The warning wanted a member that was down. One whose log is blocked is up, yet a cold start waits for it.

**Fix.** `--check` and the error that is logged on SIGTERM go by [one rule](../decisions/one-rule-for-spare-nodes.md).

**Test.** `a_full_node_is_no_spare_and_makes_up_for_no_removal` in [`spares.rs`](../../crates/cli/tests/relays/spares.rs), and `a_node_whose_restart_would_stop_writes_is_warned` in [`tests.rs`](../../crates/relay/src/admin/impairment/tests.rs).

# `admin remove` counts nodes with full disks as up

Bug: S1

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** `remove` counts full nodes as up, so it stops all sends and exits with 0.

**Cause.** The checks and the forecast counted every node that was up, whatever its disk.

**Fix.** The forecast goes by [one rule](../decisions/one-rule-for-spare-nodes.md), and a change that would leave no sound majority is refused if there is one now. The cluster does not complete a change while that would stop messages, as when a disk fills after the order, and the command says what it waits for.

**Test.** `a_full_node_is_no_spare_and_makes_up_for_no_removal` in [`spares.rs`](../../crates/cli/tests/relays/spares.rs), and `a_removal_that_is_forecast_to_leave_spares_leaves_them` in [`tests.rs`](../../crates/relay/src/admin/impairment/tests.rs).

# `call-off` leaves a waiting `declare-dead`

Bug: S19

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** `call-off` does not withdraw a `declare-dead` that is not recorded, nothing shows that it waits, and it later strikes a running node.

**Cause.** A call-off spared every death, since a cold start may have gone by it, and nothing listed those that waited.

**Fix.** A node that takes part in a cold start draws new replica ids. So a call-off withdraws a death if the node's ids are those that it had when it took the order, and otherwise fails as too late. Status warns of a death that waits, and the test for `--accept-loss` counts it.

**Test.** `a_call_off_withdraws_a_death_that_no_cold_start_has_gone_by`, `a_death_stands_once_a_cold_start_has_gone_by_it` in [`orders.rs`](../../crates/cluster/tests/cluster/scenarios/orders.rs), and `a_death_that_waits_is_shown_and_can_be_called_off` in [`copies.rs`](../../crates/cli/tests/relays/copies.rs).

# In an outage, a folder that has certified a spare node can neither `declare-dead` nor `forget`

Bug: S2

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** In an outage, a folder with a clashing spare can neither `declare-dead` nor `forget`.

**Cause.** Any conflict in the folder failed every order, and `forget` waited for a majority although it had no order to give.

**Fix.** `forget` needs only some node's word that the id or name is taken. In an outage, a conflict about other nodes than those named is a warning.

**Test.** `a_folder_with_a_clashing_spare_can_end_an_outage` in [`copies.rs`](../../crates/cli/tests/relays/copies.rs).

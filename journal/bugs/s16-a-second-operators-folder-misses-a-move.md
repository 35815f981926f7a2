# A second operator's folder misses a `move`

Bug: S16

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** A second operator's folder never takes up a `move` while the old admin address answers, and its invitations are dead.

**Cause.** A folder kept all three of a node's addresses if the node answered at the one for operators.

**Fix.** It keeps only that one. A member's other two are always the cluster's.

**Test.** `a_folder_takes_up_a_move_although_the_old_admin_address_answers` in [`copies.rs`](../../crates/cli/tests/relays/copies.rs).

# After any history is lost, no node can be added until it expires

Bug: S11

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** Once any history is lost, no node can be added until it expires.

**Cause.** A node that lacked a lost fragment counted as holding nothing, and a layout with too few rows could never be safe.

**Fix.** Each node reports whether all that it lacks is beyond repair. Such segments are left out of the verdict on a change, if it removes no node or every node has been heard. Otherwise a node that is only down might be removed with the fragments that would bring them back.

**Cost.** The archive's datagrams have format 7.

**Test.** `nodes_can_be_added_although_history_is_lost`, `no_node_leaves_on_the_ground_that_history_is_lost_while_its_holders_are_only_down` in [`changes.rs`](../../crates/archive/tests/archive/changes.rs).

# Full disks keep a dead node from being replaced

Bug: S5

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** A dead node cannot be replaced while two others have full disks, though it can once those are stopped too.

**Cause.** A full node was a holder when it came to recoding, so nothing was recoded, and neither a holder nor lost when it came to allowing the change.

**Fix.** For that verdict, a node that stays, lacks fragments and has been full for `archive.presume_lost_s` is lost, as one that had been down so long would be.

**Test.** `full_disks_hold_up_a_replacement_no_longer_than_dead_nodes_would` in [`changes.rs`](../../crates/archive/tests/archive/changes.rs).

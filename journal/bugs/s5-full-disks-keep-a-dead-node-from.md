# Full disks keep a dead node from being replaced

Bug: S5

Found by: the independent test of the operator's tools at `414cbc76`.

Open: Full disks keep a dead node from being replaced.

**How it showed.** A dead node cannot be replaced while two others have full disks, though it can once those are stopped too.

**Not reached.** No fix has been tried.

**Test.** [`s5_full_disks_hold_up_a_replacement.py`](../../audit/bugs/operator/s5_full_disks_hold_up_a_replacement.py), expected to fail.

# No change of nodes completes while the first shard's leader has a full disk

Bug: S12

Found by: the independent test of the operator's tools at `414cbc76`.

Open: No change of nodes completes while the first shard's leader has a full disk.

**How it showed.** No change of the nodes completes while shard 0's leader has a full disk.

**Not reached.** No fix has been tried.

**Test.** [`s12_one_full_disk_holds_up_every_change.py`](../../audit/bugs/operator/s12_one_full_disk_holds_up_every_change.py), expected to fail.

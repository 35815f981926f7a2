# Putting newer disks back on only some relays leaves the rest forked

Bug: SA2

Found by: the independent test of the operator's tools at `414cbc76`.

Open: Putting newer disks back on only some relays leaves the rest forked, or stops all writes.

**How it showed.** After a rollback, the newer disks are put back on two relays of three.

**Not reached.** No fix has been tried.

**Test.** [`sa2_one_newer_disk_is_missing.py`](../../audit/bugs/restores/sa2_one_newer_disk_is_missing.py), expected to fail.

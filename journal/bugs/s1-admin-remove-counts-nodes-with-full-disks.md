# `admin remove` counts nodes with full disks as up

Bug: S1

Found by: the independent test of the operator's tools at `414cbc76`.

Open: `admin remove` counts nodes with full disks as up, and can stop all sends.

**How it showed.** `remove` counts full nodes as up, so it stops all sends and exits with 0.

**Not reached.** No fix has been tried.

**Test.** [`s1_remove_leaves_a_full_majority.py`](../../audit/bugs/operator/s1_remove_leaves_a_full_majority.py), expected to fail.

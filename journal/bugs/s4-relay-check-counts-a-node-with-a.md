# `relay --check` counts a node with a full disk as spare

Bug: S4

Found by: the independent test of the operator's tools at `414cbc76`.

Open: `relay --check` counts a node with a full disk as spare.

**How it showed.** `relay --check` gives no warning when the spare node is lost to a full disk, and the reboot stops the cluster.

**Not reached.** No fix has been tried.

**Test.** [`s4_check_misses_a_full_spare.py`](../../audit/bugs/operator/s4_check_misses_a_full_spare.py), expected to fail.

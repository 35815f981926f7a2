# With one link down, a node that the cluster needs is called spare

Bug: S15

Found by: the independent test of the operator's tools at `414cbc76`.

Open: With one link down, a node that the cluster needs is called spare.

**How it showed.** With one link between two nodes down, status, `wait` and the metrics say that a node is spare. Restarting it stops the cluster.

**Not reached.** No fix has been tried.

**Test.** [`s15_status_hides_a_broken_link.py`](../../audit/bugs/operator/s15_status_hides_a_broken_link.py), expected to fail.

# Status, `wait` and `--check` count nodes whose certificates have expired

Bug: S14

Found by: the independent test of the operator's tools at `414cbc76`.

Open: Status, `wait` and `--check` count nodes whose certificates have expired.

**How it showed.** `status`, `wait` and `--check` count nodes whose certificates have expired, and the restart that they allow stops the cluster.

**Not reached.** No fix has been tried.

**Test.** [`s14_expired_nodes_count_as_spare.py`](../../audit/bugs/operator/s14_expired_nodes_count_as_spare.py), expected to fail.

# After any history is lost, no node can be added until it expires

Bug: S11

Found by: the independent test of the operator's tools at `414cbc76`.

Open: After any history is lost, no node can be added until it expires.

**How it showed.** Once any history is lost, no node can be added until it expires.

**Not reached.** No fix has been tried.

**Test.** [`s11_no_node_can_join_after_a_loss.py`](../../audit/bugs/operator/s11_no_node_can_join_after_a_loss.py), expected to fail.

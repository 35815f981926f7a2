# Repeating a change of nodes that a rollback lost can stop sends

Bug: SA4

Found by: the independent test of the operator's tools at `414cbc76`.

Open: Repeating a change of nodes that a rollback lost can stop sends, or remove another node.

**How it showed.** After a rollback, the operator adds again a node that had joined in the lost period.

**Not reached.** No fix has been tried.

**Test.** [`sa4_adding_a_node_again_after_a_rollback.py`](../../audit/bugs/restores/sa4_adding_a_node_again_after_a_rollback.py), expected to fail.

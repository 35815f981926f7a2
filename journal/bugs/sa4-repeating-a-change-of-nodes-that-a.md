# Repeating a change of nodes that a rollback had lost stopped sends

Bug: SA4

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** After a rollback, the operator added again a node that had joined in the lost period. Its group's sends failed while status was green, and `add` removed a node that nobody had named.

**Cause.** The node brought the lost log, and the lost list of nodes, whose version was higher.

**Fix.** Lists bear the log's marks too, so [a rule](../decisions/cold-starts-mark-the-log.md) keeps out both. The node sets its data aside, and joins empty.

**Test.** `a_node_that_joined_in_a_lost_period_brings_neither_its_log_nor_its_list`.

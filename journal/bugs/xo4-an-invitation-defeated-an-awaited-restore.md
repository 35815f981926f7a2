# An invitation defeated an awaited restore

Bug: XO4

Found by: the independent test of the operator's tools at `598afa08`.

**How it showed.** One `hawser invite` before the restore, or the one that `hawser start` makes unasked, and the restore was refused. A revoked device enrolled again, and another gave up its queued message.

**Cause.** `await-restore` held back only enrolment, and only while the directory was empty. An invitation opens an account.

**Fix.** Until a cluster is open it takes no request, and `hawser start` waits for that. See [the decision](../decisions/a-cluster-has-one-phase.md).

**Test.** `until_a_cluster_is_open_it_logs_no_request_and_gives_no_backup`, `a_cluster_that_awaits_a_restore_says_so_and_takes_nothing_else`, and `it_invites_nobody_while_a_restore_is_awaited`.

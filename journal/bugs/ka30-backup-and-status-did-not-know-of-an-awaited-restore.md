# `backup` and `status` did not know of an awaited restore

Bug: KA30

Found by: [the independent test of backups](../runs/trying-to-break-backups.md).

**How it showed.** A backup of a cluster that awaited its restore saved an empty file, and succeeded. `status` said nothing of the wait, and repeating a finished restore said "Restored".

**Cause.** Only enrolment knew of the wait.

**Fix.** They all read the cluster's phase, and a repeat says that nothing has changed. See [the decision](../decisions/a-cluster-has-one-phase.md).

**Test.** `a_cluster_that_awaits_a_restore_says_so_and_takes_nothing_else`.

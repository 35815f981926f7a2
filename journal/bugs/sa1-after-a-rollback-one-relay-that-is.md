# After a rollback, one disk from the lost period forked the log

Bug: SA1

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** Every relay was put back to Monday's backup, and 12 messages were sent. One relay was then put back to Tuesday's. It voted and led, and its devices read the lost messages and none of the 12.

**Cause.** A restored log gives the lost entries' terms and indexes to others, and Raft compares nothing else.

**Fix.** Each cold start marks the log, and [a rule](../decisions/cold-starts-mark-the-log.md) keeps out one that has diverged. That relay sets its data aside, and rejoins empty.

**Tests.** `a_disk_from_a_lost_period_is_set_aside_whether_or_not_the_others_have_a_leader`, and on real relays `a_relay_that_is_put_back_from_a_lost_period_rejoins_with_the_clusters_history`.

# Putting newer disks back on only some relays left the rest forked

Bug: SA2

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** After a rollback, the newer disks were put back on two relays of three. The third served the other history or, if its terms were later, won the cold start and stopped all writes.

**Cause.** The best log was chosen by term and index, among logs that had diverged.

**Fix.** By [a rule](../decisions/cold-starts-mark-the-log.md), the history that a majority have prevails. If none has a majority, the cold start waits and names the nodes.

**Tests.** `newer_disks_that_are_put_back_on_a_majority_prevail_over_later_terms` and `two_branches_of_which_neither_has_a_majority_wait_for_the_operator`.

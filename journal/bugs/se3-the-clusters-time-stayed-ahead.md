# After most clocks were ahead, messages expired and the cluster's time stayed ahead

Bug: SE3

Found by: the independent test of the operator's tools at `8c198bde`.

**How it showed.** Two clocks of three were ten days ahead for three seconds. The cluster's lead never shrank, `invite` made codes that had expired, and `admin status` was silent.
It was filed as a wrong answer. With a leap of 40 days, a message under a minute old expired unread.

**Cause.** Nodes followed any time that a majority showed. A node whose clock is behind its logs votes for the logs' time plus what has elapsed, so real time never caught up.

**Tried,** in `32bc4117` and `e2c6bc13`. The time ran at half speed until the clocks had caught up, and `invite` dated by it. That worked, but revived a revoked phone and dropped edits ([HE1](he1-slowing-the-time-broke-three-things.md)), so it was undone.
Setting the logs' time back was not tried: retention, proofs of rollbacks and counts of the nodes all rely on its order.

**Fix.** [A leap of over two hours waits for the operator](../decisions/a-leap-waits-for-the-operator.md). A cluster that is already ahead stays so, and `status` warns of that.

**Tests.** `clocks_that_are_wrong_for_a_while_expire_nothing_though_the_relays_restart` replaces the expected failure. `after_a_true_leap_all_goes_on_and_the_operators_word_sets_the_time` and
`a_cluster_that_was_off_for_days_takes_the_time_from_the_operator_who_resumes_it` cover true leaps. No real machine was suspended: `a_leap_is_followed_once_anything_accounts_for_it` is in memory.

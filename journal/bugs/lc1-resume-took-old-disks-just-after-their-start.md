# `resume` took old disks for recent ones just after their start

Bug: LC1

Found by: one run of `make test` at `f123856e`.

**How it showed.** `a_cluster_that_was_down_for_days_resumes_at_the_operators_word` ran `resume` 0.2 s after the relays had started, and it went ahead without `--last-ran`.

**Cause.** K4's fix judged the disks' age by the agreed time and the operator's clock. Until the nodes have compared their clocks, the agreed time is that of the disks. In the test the operator's clock is two days behind the relays'.

**Fix.** Status also gives the node's own clock, and `resume` goes by the latest of the three.

**Test.** `old_disks_are_doubted_before_the_nodes_have_agreed_on_the_time`.

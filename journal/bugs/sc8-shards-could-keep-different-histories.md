# After an even split, shards could keep different histories

Bug: SC8

Found by: the independent test of the operator's tools at `e8b29c23`, as a lead from reading the code.

**How it showed.** In the simulator, two nodes of four were put back from a lost period in which only one shard had been written. That shard waited for the operator, but the others resumed from the restored history, whichever the operator would choose.

**Cause.** Each shard went by the divergences that it had found itself.

**Fix.** A divergence is a fact about a node. No shard starts cold while any has found one.

**Test.** `a_shard_that_was_idle_waits_with_the_others_for_a_history_to_be_chosen`.

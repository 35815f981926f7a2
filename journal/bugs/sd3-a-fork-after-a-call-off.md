# A restored minority forks after a call-off, even with the present federation.toml

Bug: SD3

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** An addition of two relays to three was called off, and later repeated while one founder was cut off. The other two were restored from in between, on its side. The three started cold unasked, and an epoch got two commits.

**Cause.** A cold start did not wait for a configured node that the old list had as removed. The founder that had once had a leader then spared the operator's word.

**Fix.** That of [GC2](gc2-a-stale-relay-lets-a-restored-minority-start.md): each node that has restarted waits for the operator itself. `resume` refuses while the folder lists a node that the waiting ones have as removed.

**Test.** `a_node_that_was_cut_off_while_the_list_grew_does_not_start_cold_with_restored_ones`.

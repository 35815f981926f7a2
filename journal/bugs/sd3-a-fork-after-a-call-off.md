# A restored minority forks after a call-off, even with the present federation.toml

Bug: SD3

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** An addition of two relays to three was called off, and later repeated while one founder was cut off. The other two were restored from in between, on its side. The three started cold unasked, and an epoch got two commits.

**Cause.** A cold start did not wait for a configured node that the old list had as removed. The founder that had once had a leader then spared the operator's word.

**Fix.** That of [GC2](gc2-a-stale-relay-lets-a-restored-minority-start.md): each node that has restarted waits for the operator itself. `resume` refuses while the folder lists a node that the waiting ones have as removed.

**What that left.** Writes stayed stopped after healing. A node never took a list from one that it knew as removed, whose key may have been thrown away, and the founders knew both later nodes so.
A thief with those keys could offer the same list, so we thought that only a signature by the authority on each addition could help.

**Second fix.** The restored nodes were there when the others were added again, and their keys are not restored away. So the leader that adds a former member logs [a MAC under its own key](../../crates/cluster/src/readmission.rs) in the list.
When it is shown that again, it believes the list, and passes it on. The MAC covers the version, so a node that has been removed once more proves nothing to a node that knows it.

**Limit.** If that leader's key has been renewed since, or a cold start came between its image and the addition, the cluster still waits until the restored disks are emptied.

**Tests.** `a_minority_that_is_restored_from_after_a_call_off_rejoins_once_the_partition_heals` was an expected failure. `a_proof_holds_only_for_its_signer_its_node_its_branch_and_earlier_lists`.

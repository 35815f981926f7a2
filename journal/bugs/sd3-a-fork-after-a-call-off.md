# A restored minority forks after a call-off, even with the present federation.toml

Bug: SD3

Found by: the independent test of the operator's tools at `5af2dfa2`.

Open: Relays that are restored from when a later member stood as removed no longer fork, but can keep the cluster stopped until the operator empties their disks, as `hawser admin resume` advises.

**How it showed.** An addition of two relays to three was called off, and later repeated while one founder was cut off. The other two were restored from in between, on its side. The three started cold unasked, and an epoch got two commits.

**Cause.** A cold start did not wait for a configured node that the old list had as removed. The founder that had once had a leader then spared the operator's word.

**Fix.** That of [GC2](gc2-a-stale-relay-lets-a-restored-minority-start.md): each node that has restarted waits for the operator itself. `resume` refuses while the folder lists a node that the waiting ones have as removed.

**What is left.** On real relays the epoch now gets one commit, but writes were still stopped 25 s after healing. A node never takes a list from one that it knows as removed, whose key may have been thrown away, and the founders know both later nodes so.
`status` says that the three are awaited. `resume` refuses, and says to empty the restored disks. After that the cluster ran, and every message was read.

**Proof,** that the founders cannot end that wait by what they now hear. Lists of nodes are not signed. Somebody with the two removed nodes' keys can therefore offer the same list, and answer in the same way, though the two were never added again.
To believe it in the one case is to hand the cluster to a thief in the other, which `a_removed_nodes_key_cannot_change_the_list_through_an_emptied_node` forbids. A `federation.toml` that lists them may only be out of date.

**Not reached.** If the authority signed each addition, a returning node could prove its own. That needs new formats, and the authority's key at every `admin add`.

**Tests.** `a_node_that_was_cut_off_while_the_list_grew_does_not_start_cold_with_restored_ones`.
`a_minority_that_is_restored_from_after_a_call_off_rejoins_once_the_partition_heals` demands that the three wait, and is expected to fail only after the healing.

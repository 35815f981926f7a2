# Adding a removed node again could hang, and then block a cold start

Bug: N179

Found by: an independent tester of the operator's tools.

**How it showed.** On real relays, a and b were removed, a was added again, and c was removed. Then b was started with its old disk and added. The command waited for ever, and b stayed joining.
After a power cut, the cold start waited for b although every node was up. Nothing was lost. That breaks promises D19 and D3.
The command also hung for a removed node that had kept running while every member was replaced, or while the only member moved.

**Cause.** A node links with the members on its own list, at the addresses that it has for them. It never believes a caller that it knows as removed, whose key [may have been thrown away](r3-restored-founders-formed-a-second-cluster.md).
It believes another's list only if it has seen no leader since it started. The cluster recorded the addition all the same.

**Fix.** Before they give any order, `add` and `replace` read the node's own list. They refuse the node if that shows no member that is up, and say to empty its `data_dir`, which the cluster has done without since the removal.
If the node may yet believe a caller, they first give it 15 seconds to. The nodes' rules are unchanged, as believing a removed caller would let a discarded key rewrite the list.

**Cost.** Such a node must be emptied and rebuilt, even where a restart, or the return of a member that is down, would have done. No format or protocol has changed.

**Tests.** Without the fix, the command hangs in each of these:
- `a_removed_node_that_knows_every_member_as_removed_is_added_only_once_it_is_emptied`
- `a_removed_node_that_has_run_on_while_every_member_was_replaced_is_refused`
- `a_removed_node_that_has_run_on_while_the_members_that_it_dials_moved_is_refused`

**Attacked independently** on real relays. Nothing was found.

# An operator's order is a compare-and-set on the list's version

**The problem.** A node kept each order and repeated it until the list showed it. So an order could outlive its command, and arrive after any later one. R20, N82, N100, N125, N138, N142, N145, N156,
[N159](../bugs/n159-an-addition-undid-a-move-of-a-leaving-node.md) and N185 were all of that kind. Their fixes had added withdrawn orders, orders that undid those, confirmations that cancelled the undoing, separate versions for a node's
standing and its addresses, and additions that took up later moves. [N196](../bugs/n196-an-overlapping-addition-undoes-a-move.md) still got through, as nothing recorded what the *command* had read.

**The rule** ([`request.rs`](../../crates/cluster/src/request.rs)). An order names the version of the list that its command read. It is void once a later version has touched one of its nodes, or has called changes off.
Every order makes a version, even if it changes nothing. Only `declare-dead` is exempt, since it must work with no leader.

- A node may still hold an order for as long as it likes, as that can no longer do harm.
- All of a command's changes are one version. Otherwise `replace` could lose its addition to a conflict, and still remove the old node.
- A command whose order is overruled fails and says so. So `call-off` no longer needs that command to be interrupted first.
- `call-off` is one version too, so it needs a majority, and waits for one.

**Options.**

| Option | Verdict |
|---|---|
| Compare the whole list's version, and retry if the node's entry looks the same | A call-off restores the entry, so a running command would order it again. |
| Compare the version that last touched the node | Chosen. Commands about different nodes never conflict. |
| Also lock the folder from reading an entry until its order is recorded | A command that waits for a majority would block `declare-dead` and `certify`. The order of two steps does as much. |

Those two steps matter because only the folder has the addresses of a node that was never added. `move` saves them and *then* has a version recorded. `add` reads the version and *then* the folder.
So it either sees the new addresses, or holds a version that is too old. A removed node's addresses are on the list, and `add` refuses to change them.

N196's other symptom, a `federation.toml` without the new address, had its own cause. The folder merged whole entries, so an `add` that set `listed` wrote back the addresses that it had read. It now merges the two separately.

**Calling off without an operator ([N166](../bugs/n166-a-loss-during-a-change-stops-archiving.md)).** A call-off and a completion compete for one version, so no late completion can follow a call-off. That is what the earlier attempt lacked.
Any leader has a change called off when fewer than half of the next list have taken its fragments for 30 s, *and* a backlog of its own is half full. The time alone would let a short outage cancel a rebuild of hours.
The node that stays may be one that the operator distrusts, so `status` fails until the change is ordered again or acknowledged. Files still wait until the call-off, and that part of N166 stays open.

**Cost.** A `move` or `drain` that a leader had logged just before an outage is committed when the majority returns, ahead of the call-off. So the command [then reverts it](../bugs/n212-call-off-left-a-logged-move.md).
Two commands about one node at one moment conflict, even if one moves it and the other drains it. The list's stored format is now 7. Format 6 is told apart by its first byte and converted as it is read, so nothing is rewritten.
A waiting order was only ever in memory, so an upgrade, which restarts every node, drops it as any restart did.

**A wrong guess.** A call-off first counted as touching every node. A `move` of a node that was never added would then have taken the call-off for its own record, which reopens N196. It now fails instead.

**Tests.** `a_confirmed_move_outlasts_an_addition_that_overlaps_it` was an expected failure. `a_command_that_lists_a_node_keeps_the_addresses_that_another_has_saved` and
`a_change_is_called_off_before_the_loss_of_most_of_the_next_list_stops_writes` fail without their fixes. `a_replacement_is_recorded_whole_or_not_at_all_and_not_again_after_a_call_off` covers the rule, and
`a_membership_of_format_6_keeps_a_change_that_is_half_done` reads bytes that release 0.1.0 wrote. On real relays, `status_fails_until_a_change_that_the_cluster_called_off_is_acknowledged` covers the report.
In 14 real races of `move` and `add`, both succeeded in 5 and one failed in 9. No move that had succeeded was lost, from the cluster or the folder.

**Tests that changed.** Four tests of withdrawing, undoing and confirming went with those mechanisms, and `a_call_off_voids_every_order_that_waits_whether_or_not_its_node_is_told` took their place.
`an_addition_that_waited_on_a_cut_off_node_does_not_undo_a_later_move` expected the old order still to end a drain, and now expects it to do nothing.
`a_withdrawn_change_that_is_recorded_all_the_same_is_undone`, `a_replacement_that_was_ordered_in_an_outage_can_be_called_off` and `reversals.py called_off` keep calling off until the majority is back.

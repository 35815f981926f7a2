# During a replacement, a shard could shrink to one voter

Bug: R2

Found by: the independent review of `48cb672` (consensus; the simulators).

**How it showed.** Two of three relays were replaced by relays with slow disks. The one that stayed was left as the only voter, and
losing it lost acknowledged messages.

**Cause.** A leader dropped every removed voter at once, but added only the newcomers that were keeping up. The voters could be any
mixture of the two lists, down to the nodes that were on both.

**Fix.** The voters are always the nodes of one list ([`succession.rs`](../../crates/cluster/src/replica/reconfiguration.rs)).

- The old nodes keep their votes until a majority of the new list keeps up, and then all votes move in one joint change. A leader that
  is being removed leaves in that same change. Shard 0's leader does not complete a change of the list before its own votes could move.
- A newcomer that has caught up once gets its vote even if it is slow. Any other gets a *placeholder*, an id that no replica has, and so counts
  as a voter that is down until it is swapped in as after a restart. Waiting for every newcomer would have let one dead node keep the old voters for ever.
- A cold start chose the union of both lists. It now takes the new list, or the old one if too few of the new are sound. The one exception is a
  summoner that is on no list with enough sound nodes, which must vote in order to lead: it is added to the new list until it has handed over.

Listing a newcomer that has no log brings a hang, since a cold start counts a voter whose disk is not marked as whole as emptied, and refuses
if those are a majority. So a node gets a real vote only once that mark is durable, and one that has only had a placeholder is not counted.

A change that waits brought another fault, seen on real relays: the one node that served was lost, the change then completed, and devices knew none of the new
nodes. So the list that devices are given now names joining nodes too, marked as retired, which makes them a last resort.

**Cost.** Old nodes keep their votes for longer, and a change waits for as long as most of the new list is too slow to keep up. It can be called off
meanwhile. An emptied node gets its vote about two heartbeats later. Status counts a placeholder among a node's votes, but not among the spare nodes.

**Tests.** `one_node_may_be_lost_if_the_new_ones_lag_when_a_replacement_completes`,
`the_old_nodes_keep_their_votes_until_a_majority_of_the_new_list_keeps_up`, `a_change_is_not_completed_while_a_majority_of_the_new_list_has_no_log`,
`a_new_node_that_never_had_a_log_does_not_count_as_emptied`, `devices_are_told_of_a_joining_relay_as_a_last_resort`, and `audit/reproductions/consensus.py` with `replace 1000`.
`a_minority_of_both_lists_may_be_lost_at_any_moment_of_a_change` changes several nodes at once from 100 seeds, and `soak_changes_of_several_nodes` from fresh ones.

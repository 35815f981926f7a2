# A second `declare-dead` destroyed history without `--accept-loss`, and status called it readable

Bug: R4

Found by: the independent review of `48cb672` (the relay's edges; the promises, checked from outside).

## How it showed

Of seven relays, three were declared dead, then a fourth, and then one that was only stopped. The last command exited with 0 and said that history stayed readable. A member received
none of 1,000 acknowledged messages. `hawser admin status` exited with 0, and no alert fired.

## The cause

The command counted votes. After earlier deaths, history can need more nodes than a majority of the rest. The forecast assumed that all history could be recoded, and the
count of spare nodes stopped at zero. The alert went only by fragments that a repair had given up on, and no node lacked any of its own.

## The fix

Each node's report to a shard's leader now names the oldest 64 segments that it lacks. From those the leader [judges](../../crates/archive/src/leader/inventory_poll.rs), segment by segment, whether the voters that are up hold enough,
whether all nodes that are up hold too little, or whether it cannot tell yet.

- `declare-dead` [waits](../../crates/cli/src/admin/holdings.rs) for a verdict that is newer than the question, and wants `--accept-loss` unless history is readable without the nodes that are down.
- A cluster without a majority has no leader to give one. The command then counts the voters whose own audits find nothing lacking, against the most fragments that any history needs.
- `remove` and `replace` could also take away a node that history needed. They now refuse, and [the nodes do not complete such a change](r6-running-nodes-left-while-another-was-cut-off.md).
- If history cannot be read, status says so and fails, `hawser_archive_unreadable_shards` is above zero, and `HawserHistoryLost` pages. Status also fails if any node has given up a fragment.

A node that was put back from a backup cannot know what it lacks, and at first a cold start counted it. With two of five nodes restored and two others stopped, `declare-dead` destroyed history unasked.
A node now counts for the segments that need k fragments only if its log reaches the last manifest with that k which any node has applied. So one that was merely cut off still counts for
earlier history, and what was stored without it needs fewer nodes. The command also waits until each node has replayed its log and listed its disk.

Two more ways to count too many holders were then found.

- A newcomer takes the row of a node that leaves, and both vote if that one is kept or is added again. A cold start counted them as two. Each node's status now gives its layouts, and the command counts distinct rows.
- A leader's verdict counts a node that only it can hear. If the operator could reach neither, that running node was declared dead on the strength of its own fragments. The node that is asked now names
  such holders, and the command refuses. A node that starts while the command waits is not counted either.

The count also refused needlessly, as `cold_start.py twice` showed now and then. A node that lacked any fragment counted for nothing, and in a cold start it cannot be repaired.
It now counts for a shard's segments that need k fragments if it lacks none of those, and at most 64 others.

## What it cost

`declare-dead` takes a few seconds longer, and up to 20 s if no verdict comes. It may ask for `--accept-loss` when nothing would be lost, if it cannot tell: while too many nodes are being repaired, or
when other nodes are down too. The archive's datagrams are at version 6, a shard's snapshot is at version 3, and `/status` has new fields.

## Tests

- On real relays, `a_node_that_history_cannot_do_without_is_declared_dead_only_with_accept_loss` and `history_is_given_up_only_with_accept_loss_and_status_then_fails`.
- `in_a_cold_start_nodes_that_were_put_back_from_backups_are_not_counted_on_for_later_history` and `in_a_cold_start_nodes_that_had_fallen_behind_are_counted_on_for_earlier_history`, also on real relays.
- `in_a_cold_start_two_nodes_with_the_same_fragments_count_as_one` and `in_a_cold_start_a_node_that_lacks_later_history_is_counted_on_for_earlier_history`, on real relays.
- `a_node_says_which_holders_only_the_leader_hears`, and on real relays `audit/promises/cold_start.py BINARIES heard_only_by_the_leader`.
- `history_is_called_unreadable_if_the_nodes_that_are_up_have_slots_but_no_fragments` and `nodes_that_each_lack_a_fragment_still_count_for_the_segments_that_they_hold`.

The first test raced a recoding that took about 40 s, and would have failed had that won. It now has ten nodes and always one of them down, so that nothing is recoded. It makes the same assertions, and one more.

That change was checked independently, by reading. The test still declares deaths in two steps, each of which must succeed, and then one more that leaves a majority and too few fragments.
It still reads every message afterwards, and now also checks the reason for the refusal. It is at least as strict.

# A node with a full disk was counted as spare

Bug: N168

Found by: an independent tester of the operator's tools.

**How it showed.** Another program filled one disk of three into its reserve. `hawser admin status` said that writes would go on if one more node was lost, and `hawser_spare_nodes` was 1, so `HawserNoSpareNodes` was quiet.
Another node was killed, and writes stopped. That breaks promise D30.

**Cause.** The figure counted votes. A message also needs a majority of the voters to be up with room for it.

**Fix.** Status and the metric give the least of those two counts, and of [what a change of the nodes leaves](n166-a-loss-during-a-change-stops-archiving.md). `spare_nodes` in `/status` still counts votes alone, as `declare-dead` and `relay --check` need.
`hawser admin wait` still speaks only of catching up and of history, and the forecast of a change still counts the nodes that are running.

**Cost.** `HawserNoSpareNodes` now pages for one full disk of three.

**Test.** `a_node_with_no_room_for_messages_is_not_counted_as_spare` fails without the fix.

**Attacked independently** on real relays. That found [N195](n195-a-node-that-cannot-write-fragments-is-counted-as-spare.md).

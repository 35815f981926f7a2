# A waiting move of a node that was not listed undid a later addition

Bug: N185

Found by: an independent tester of the fix of N156.

**How it showed.** On real relays, a move of a node that had never been added waited on a relay that was cut off. The node was then added through the others, at its old address. When the cut healed, the cluster listed it at the new one, where nothing ran.
That breaks promise D102. [N156's fix](n156-an-addition-undid-a-move-or-forget.md) caused it, by having such a move recorded.

**Cause.** A later move cancelled a waiting addition, but a later addition did not cancel a waiting move.

**Fix.** A node drops a waiting move once it learns that the node in question has become a member. That also covers a removed node that is added again.

**Cost.** None, as a command that is still running gives its order again. `call-off` does not count such a move, which by itself changes nothing on the list.

**Test.** `a_move_that_waited_on_a_cut_off_node_does_not_undo_the_addresses_of_a_later_addition` fails without the fix.

**Attacked independently** on real relays. That found [N196](n196-an-overlapping-addition-undoes-a-move.md), which is older.

# A waiting addition undid a move that was made while the node was leaving

Bug: N159

Found by: an independent tester of the fix of N145.

**How it showed.** On real relays, a relay that could hear but not be heard was told to add a node that was leaving. It heard of a later move of that node, and was then cut off while the removal ended. On its return the node was added at its old address.
That breaks promise D102.

**Cause.** [N145's rule](n145-an-old-addition-undid-a-later-move.md) drops the addition only if the node stands as removed in the version that brings news of the move.

**Fix.** An addition that goes on waiting takes the addresses of any later move.

**Cost.** None.

**Test.** `an_addition_that_waited_does_not_undo_a_move_that_was_made_while_the_node_was_leaving` fails without the fix.

**Attacked independently** on real relays. Nothing was found. Since N170, `move` refuses the order by which this first showed, so a later rerun did not reach the case.

This fix has since been replaced by [one rule for all orders](../decisions/orders-are-compare-and-set.md).

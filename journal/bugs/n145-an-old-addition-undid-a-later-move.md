# An addition that had waited on a cut-off node undid a later move

Bug: N145

Found by: an independent check of the fix of N142.

**How it showed.** On real relays, an order to add a node that had been removed waited on a node that was cut off. The operator gave the removed node a new address through the others, and `move` reported success.
When the first node returned, the node was added at its old address. That breaks promise D102.

**Cause.** A node drops a waiting order on learning of [a later one on the same topic](n82-an-old-order-undid-later-ones.md), and a node's standing and its addresses are two topics. But the addition of a removed node sets both.

**Fix.** A later move also cancels a waiting addition, if the node stands as removed. It does not cancel an order to end a drain, which leaves the addresses alone.

**Cost.** The operator must give that addition again. No format or protocol has changed.

**Test.** `an_addition_that_waited_on_a_cut_off_node_does_not_undo_a_later_move` fails without the fix.

**Attacked independently** on real relays, which found [N156](n156-an-addition-undid-a-move-or-forget.md) and [N159](n159-an-addition-undid-a-move-of-a-leaving-node.md).

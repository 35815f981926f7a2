# A waiting addition undid a later move or forget of a node that was never added

Bug: N156

Found by: an independent tester of the fix of N145.

**How it showed.** On real relays, an order to add a new node waited on a node that was cut off. Through the others, `move` or `forget` of the new node reported success. When the first node returned, the new one was joining at its old address.
After `forget`, it also held up the next addition. That breaks promise D102.

**Cause.** For a node that was not on the list, both commands only changed the operator's folder. So the cluster had no later order by which to [drop the waiting one](n82-an-old-order-undid-later-ones.md).

**Fix.** Both commands have the cluster record a move of that node. That leaves the list's nodes as they are, and cancels a waiting addition. `forget` then checks again that the node has not been added.

**Cost.** `forget` now waits for a majority. The list keeps a few bytes for each such id, in the same format.

**Test.** `a_command_about_a_node_that_was_never_added_cancels_its_addition_on_a_cut_off_node` fails without the fix.

**Attacked independently** on real relays. That found [N185](n185-a-waiting-move-undid-a-later-addition.md), which the fix had caused.

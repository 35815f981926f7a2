# A withdrawn order undid its own repetition

Bug: N125

Found by: an independent check of the fix of N100, in the simulator.

**How it showed.** In the simulator, a `move` waited on a node that was cut off, and was withdrawn there. The same move was then ordered through another node, and recorded. When the first node returned, it moved the node back to its old address.
A `drain` and a removal were undone likewise. The second command could by then have reported success.

**Cause.** A node undoes a withdrawn order if the next version of the list has recorded it. It could not tell its own request from another node's.
And if its own request had been recorded, a command that repeated the order found it on the list, gave none, and reported success.

**Fix.** The list also says which node asked for each last order, and a node undoes only its own.
An addition, drain or move that the list shows already is recorded once more when it is given again. That confirms it, and no node undoes it afterwards. A node answers each order with whether it is
on record in that way, and `add`, `replace`, `drain` and `move` repeat theirs until it is. A removal needs none of this, as its command waits until the node has left, which no withdrawal undoes.

**Cost.** Up to three more bytes in the list for each node that has had an order. The log's format is now 5 and the peers' protocol 11, so older data folders are refused.
Those commands take one more version of the list for each node, and at least 300 ms more. The administrative port answers such orders with a boolean, where it gave `null`.

**Tests.** `an_order_that_was_withdrawn_on_one_node_is_not_undone_if_it_is_given_again_on_another`, `an_order_that_was_recorded_and_withdrawn_is_not_undone_if_it_is_given_again` and
a test of repeated confirmations fail without the fix. On real relays, `a_command_whose_change_the_list_shows_already_has_it_confirmed` shows that the commands wait.
`a_drained_node_stays_drained_when_its_removal_is_called_off` now reads the boolean, and asserts what it did. `another_nodes_directory_is_refused_and_left_alone` names the new format.

**Independent check.** The first half of the fix had changed the list's format without a new version number. The second half, which confirms orders, came from that check.
A second check saw three of the tests fail without that half, and found [N142](n142-an-order-that-changed-nothing-cancelled-nothing.md). The two changed tests are as strict as before: one has only a new number, and the other only the answer's type.

This fix has since been replaced by [one rule for all orders](../decisions/orders-are-compare-and-set.md).

# A withdrawn order undid its own repetition

Bug: N125

**How it showed.** In the simulator, a `move` waited on a node that was cut off, and was withdrawn there. The same move was then ordered through another node, and recorded. When the first node returned, it moved the node back to its old address.
A `drain` and a removal were undone likewise. The second command could by then have reported success.

**Cause.** A node undoes a withdrawn order if the next version of the list has recorded it. It could not tell its own request from another node's.

**Fix.** The list also says which node asked for each last order, and a node undoes only its own.

**Cost.** One or two more bytes in the list for each node that has had an order, so its format has changed.
An order that a leader had recorded before it was withdrawn is still undone when its node returns. Repeating it before then records nothing, so it must be given again afterwards.

**Test.** `an_order_that_was_withdrawn_on_one_node_is_not_undone_if_it_is_given_again_on_another` fails without the fix.

# A withdrawn order undid its own repetition

Bug: N125

Open: If `call-off` withdraws a `move` or a `drain` from a cut-off relay whose order the others had already recorded, and the command is repeated before that relay is back, it reports success and is then undone; repeat it afterwards.

**How it showed.** In the simulator, a `move` waited on a node that was cut off, and was withdrawn there. The same move was then ordered through another node, and recorded. When the first node returned, it moved the node back to its old address.
A `drain` and a removal were undone likewise. The second command could by then have reported success.

**Cause.** A node undoes a withdrawn order if the next version of the list has recorded it. It could not tell its own request from another node's.

**Fix.** The list also says which node asked for each last order, and a node undoes only its own.

**Cost.** One or two more bytes in the list for each node that has had an order, so its format has changed.

**What is left.** An order that was recorded at the first node's request is still undone when that node returns. A command that repeats it before then finds it on the list and gives no order.
To tell the two apart, the list would have to record orders that change nothing, and each command would have to wait for its own. That was not built.

**Tests.** `an_order_that_was_withdrawn_on_one_node_is_not_undone_if_it_is_given_again_on_another` fails without the fix. `an_order_that_was_recorded_and_withdrawn_is_not_undone_if_it_is_given_again` is expected to fail.

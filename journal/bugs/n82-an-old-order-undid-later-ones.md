# An order that had waited on a cut-off node undid later ones

Bug: N82

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In the simulator, a node was given an order just as it was cut off. The operator repeated it through another node, as the commands do, and later gave the opposite order. When the first node returned, the old order was carried out again.
So a removed node was added again, a node that had been added again was removed, one that was back in service was drained, and a node got its old address back. An order that had been withdrawn likewise called off a later removal.

**Cause.** A node asks for a change until the list shows it, and it judged that only by the newest list. That looks the same whether the change was never made or has been made and undone.

**Fix.** The list now says, for each node, which version recorded the last order about its standing, and which the last about its addresses. A node drops a request on learning that another such order has been recorded since
its own last list. A declaration of death is never dropped. A withdrawn order is undone only if it was recorded in the very next version, which is the only one that a leader could have made of it, and at this node's request.

**Cost.** About four more bytes in the list for each node that has had an order, so the log's format and the peers' protocol have changed. An order that crosses another about the same node is dropped, and is given again only if its command is still running.

**Tests.** `an_order_that_waited_on_a_cut_off_node_does_not_undo_a_later_one` and `an_order_that_was_withdrawn_on_a_cut_off_node_does_not_call_off_a_later_one` fail without the fix.
`another_nodes_directory_is_refused_and_left_alone` expects the new number of the format.

**Independent check.** By reading, a command reports success only from the list, and repeats an order that was dropped. But [a withdrawn order undid its repetition](n125-a-withdrawn-order-undid-its-repetition.md). The changed test is as strict as before.

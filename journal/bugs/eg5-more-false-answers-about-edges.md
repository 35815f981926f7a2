# More false answers about edges

Bug: EG5

Found by: [the independent check of edges](../runs/checking-the-promises-with-edges.md), and reading the fix of [EG3](eg3-orders-to-edges-reported-false-success.md).

**How it shows.**

- `drain-edge` said `drained` of an edge that lost its relay after the order was given, and before it heard it. It said the same if that relay stopped answering the command.
- `certify` gave a node an edge's name, after which `renew` of that name renewed only the edge.
- `status` showed a revoked edge as "not linked", and `renew` gave it a new key. Relays still refused it.

**Cause.** The first took an edge's going for its having drained. It could not insist on seeing it drain, as an idle edge may be gone between two surveys. The others did not look.

**Fix.** A relay's status names the edges that it last heard to be draining, and the revoked ones. `renew` still renews a revoked edge if no relay answers.

**Tests.** `an_edge_that_loses_its_relay_before_it_hears_the_order_is_not_reported_as_drained` and `no_node_takes_an_edges_name_and_a_revoked_edge_gets_no_new_key`.

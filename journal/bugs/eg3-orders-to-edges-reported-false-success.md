# Orders to edges reported false success

Bug: EG3

Found by: [the independent check of edges](../runs/checking-the-promises-with-edges.md).

**How it shows.** `revoke-edge --unlisted e4.edge.invalid`, with the name that the certificate bears, said that the edge was revoked, and it stayed linked. So did `E4`. And `drain-edge` said `drained` of an edge that was between relays, which then linked again and went on serving.

**Cause.** The first revoked any string. The second took an edge that no relay fed for one that had stopped.

**Fix.** The first refuses a name that no edge can have, and the second fails if it finds no relay to pass the order on. An edge that loses its relay in the moment between that order and its next roster is still reported as drained.

**Test.** `an_order_that_reaches_no_edge_is_not_reported_as_done`.

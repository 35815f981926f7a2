# An operator could list itself as a node

Bug: N571

Found by: asking what a stolen operator's key could leave behind that its revocation would not end.

Only `federation.toml` checked a node's description, and a relay took any in an order. So an order could add a node under the name in the operator's certificate, which peers would then have accepted as that node's.
It could also add one with a malformed name, or with another's name in capitals. Every folder must take up the cluster's list and none could, so honest operators' commands would have failed for good.

A relay now checks the description as the file does, and no peer's certificate is accepted under the operator's name, whatever a list says.

**Tests.** `an_operator_can_list_neither_itself_as_a_node_nor_one_that_spoils_other_folders`, and `neither_an_operators_certificate_nor_an_edges_is_ever_a_peers`.

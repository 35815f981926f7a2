# Nodes that were moved ahead of time lost each other, and their operator

Bug: N170

Found by: an independent tester of the operator's tools.

**How it showed.** On five real relays, one `move` gave two running nodes new addresses. The first was restarted at its new address with the new `federation.toml`, and did not become ready while the second had yet to move.
And after a `move` of every node, or a mistyped one of a cluster's only node, no `admin` command reached the cluster, not even the `move` that would take it back. Nothing was lost. That breaks promise D22.

**Cause.** The list and the file both drop a node's old address at once, though it still runs there. Peers and operators dial only the addresses in those two.

**Fix.** `move` first asks the nodes that it names at their new addresses, and uses those that answer. It then refuses to send a node to a new address while another runs but does not answer at its listed one.
A stopped node is refused only on account of another in the same command, so an operator who cannot reach every node's port can still move one by stopping it first.

**Cost.** Running nodes are moved one at a time, and the command takes two more rounds of questions. While one node is listed ahead of its move, a node with a lower id that restarts with the new file still cannot reach it.
The command and the guide therefore have the file copied after the move. No format or protocol has changed.

**Tests.** `running_nodes_are_moved_ahead_only_one_at_a_time` and `a_mistyped_move_of_the_only_node_can_be_taken_back` fail without the fix.

**Attacked independently** on real relays. Nothing was found.

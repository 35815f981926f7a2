# An abandoned `replace` can later remove a sound node

Bug: S22

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** An abandoned `replace` comes back to life after its new node has been used for something else, and removes a sound node.

**Cause.** A request passed over a change that the list already showed, and made the rest. And the command gave its order to a node that was never a member.

**Fix.** A request of which one node has been touched and another has not is a conflict. Commands never go by a node that is unlisted and has no agreed list.

**Cost.** Of two commands at once that name some of the same nodes, one fails and must be repeated.

**Test.** `the_rest_of_a_replacement_is_void_once_its_new_node_has_been_used_for_another` in [`orders.rs`](../../crates/cluster/tests/cluster/scenarios/orders.rs).

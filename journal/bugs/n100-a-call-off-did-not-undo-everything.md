# `call-off` ended a drain, and left a move to take effect later

Bug: N100

Found by: a trial on real relays; by whom is not recorded.

**How it showed.** On real relays, a drained node's replacement was called off, and the node took devices again though nobody had added it. And a `move` was ordered during an outage and interrupted. `call-off` said that nothing was under way, and the move
was recorded when the outage ended. A `drain` that had not been recorded was left in the same way.

**Cause.** A removal was undone by the order that adds a node, and the list forgot that a leaving node had been draining. Only additions and removals were withdrawn.

**Fix.** The list remembers which nodes were drained, and `call-off` gives an order that ends only the leaving. Moves and drains are withdrawn too, and are undone if a leader had them already.

**Cost.** The list's format has changed, and the administrative port takes one more order.

**Tests.** `a_drained_node_stays_drained_when_its_removal_is_called_off` and a test of withdrawn moves and drains fail without the fix.

**Independent check.** Withdrawing moves and drains let [a withdrawn order undo its repetition](n125-a-withdrawn-order-undid-its-repetition.md) after its command had ended.

This fix has since been replaced by [one rule for all orders](../decisions/orders-are-compare-and-set.md).

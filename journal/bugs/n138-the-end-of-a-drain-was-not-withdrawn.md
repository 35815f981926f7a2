# `call-off` left the end of a drain waiting, and withdrew its own undoing

Bug: N138

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In the simulator, an `add` that ends a drain waited on a node that was cut off. It was not withdrawn, and took effect when the node returned.
And a node that was asking to undo a withdrawn `move` dropped that request if it was told to withdraw again, so the move stood.

**Cause.** Only an order that can be undone is withdrawn, and the end of a drain was not counted as one. A request that undoes a move is itself a move.

**Fix.** The end of a drain is withdrawn too, and is undone by a drain if a leader had it already. A node remembers which of its requests undo others, and does not withdraw those.

**Cost.** None.

**Tests.** A test of the withdrawal and one of its undoing fail without the fix.

**Checked independently.** Both tests fail without the fix. Nothing else was found by reading.

This fix has since been replaced by [one rule for all orders](../decisions/orders-are-compare-and-set.md).

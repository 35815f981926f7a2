# The drain of a node that was leaving was forgotten

Bug: N137

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In the simulator, a node that was leaving was drained. When its removal was called off, it became active, though nobody had added it.

**Cause.** A leaving node already behaves as a drained one, so neither the command nor the list recorded the drain.

**Fix.** The list notes the drain and leaves the node leaving. The command [gives its order](n125-a-withdrawn-order-undid-its-repetition.md) even if the list seems to show it.

**Cost.** None.

**Test.** `a_node_that_is_drained_while_it_leaves_stays_drained_when_it_is_kept` fails without the fix.

**Checked independently.** The test fails without the fix. Nothing else was found by reading.

# The last staying node of a replacement could not be declared dead

Bug: R11

Found by: the independent review of `48cb672` (the simulators).

**How it showed.** Two of three nodes were being replaced, the third was lost, and the others restarted. The cold start waited for the
lost node, `declare-dead` was refused as no other node was staying, and `call-off` needs a leader.

**Cause.** Every change to the list must leave a node that is active or draining, and a death was no exception.

**Fix.** The death of the last staying node calls off the others' leaving, in the same version of the list. It is still refused if no
voter at all would be left.

**Cost.** The operator has to repeat `remove` for the old nodes, once the new ones have joined.

**Test.** `a_node_that_is_lost_while_the_others_are_being_replaced_can_be_declared_dead`.

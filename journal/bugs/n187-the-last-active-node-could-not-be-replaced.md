# The dead last active node could not be replaced while drained ones stood in

Bug: N187

Found by: an independent tester of the fixes of N160 and N162.

**How it showed.** On real relays, two of three nodes were drained and the third died. `hawser admin replace` of the dead one was refused, and said that no node would be left to take devices, though the drained ones were taking them.

**Cause.** [N160's guard](n160-a-replacement-left-no-node-to-take-devices.md) did not know that a drained node can stand in, which was a separate fix.

**Fix.** The guard counts a drained or leaving node that is ready.

**Cost.** None.

**Test.** `the_last_active_node_can_be_replaced_while_drained_ones_stand_in_for_it` fails without the fix.

**Attacked independently** on real relays. The command works. It showed a wider case of M9.

# A drained node can take devices

Bug: N200

Found by: the author of the fix of N162, by reading.

Open: A drained relay takes devices again while it hears of no active relay that does, so draining does not keep devices off it in every case; nothing is lost, and stopping the relay does.

**How it showed.** Promise D21 says that a drained node takes no devices until it is added again. Since [N162's fix](n162-one-crash-left-no-node-for-devices.md) it takes them while it hears of no active node that does.

**Cause.** With most nodes drained, the loss of a minority can leave only drained ones. Then either they take devices, against D21, or writes stop, against P2.

**Why it is not fixed.** Undoing N162's fix would bring back that outage, which is worse. Refusing any drain that a minority's loss could leave so would keep both promises for the present list, and was not tried.

**Test.** `a_drained_node_takes_no_devices_even_while_no_active_node_does` is expected to fail.

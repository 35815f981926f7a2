# A drained node can take devices

Bug: N200

Found by: the author of the fix of N162, by reading.

Closed by [making draining advice](../decisions/draining-is-advice.md), which rewords D21.

**How it showed.** Promise D21 says that a drained node takes no devices until it is added again. Since [N162's fix](n162-one-crash-left-no-node-for-devices.md) it takes them while it hears of no active node that does.

**Cause.** With most nodes drained, the loss of a minority can leave only drained ones. Then either they take devices, against D21, or writes stop, against P2.

**Why the promise changed.** Undoing N162's fix would bring back that outage, which is worse. Refusing any drain that a minority's loss could leave so would keep both promises for the present list, and was not tried.

# A device that wrote through stand-ins was stranded when they were replaced

Bug: N192

Found by: an independent tester of the fix of N162.

**How it showed.** On real relays, two of three nodes were being replaced when the third crashed. A device wrote through the two that [stood in](n162-one-crash-left-no-node-for-devices.md), about 30 times. Once the replacement ended it could reach nobody. That breaks promises P2 and D82.

**Cause.** Joining nodes are listed as retired, and a list's digest leaves those out. So a stand-in's list had the digest of the list from before the change, and was never sent.

**Fix.** A stand-in lists the joining nodes as in service.

**Cost.** A device may dial a joining node in vain. By reading, a device still does not learn of the joiners during a plain `add`, whose digest does not change either. It is stranded only if every relay that it knew is then lost, which is M9.

**Test.** `a_phone_that_writes_through_stand_ins_learns_of_the_nodes_that_replace_them` fails without the fix.

**Attacked independently** on real relays. Nothing new was found.

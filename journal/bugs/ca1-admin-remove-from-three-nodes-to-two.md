# `admin remove` from three nodes to two returned while only one held history

Bug: CA1

Found by: the independent test of the fixes to relays.

**How it showed.** One relay of three had been frozen while 30 MB were sent. `remove` of another returned after 4 s, though the repair took 22 s more.

**Cause.** A change waited for history to outlast a minority of the next list, and a minority of two is none.

**Fix.** A change also waits for a second holder, as new segments already did. History with only one counts as exposed.

**Cost.** Such a removal waits for the repair, and so for room on both disks.

**Test.** `three_nodes_become_two_only_once_both_hold_history`.

# `call-off` left a move or a drain that a leader had logged

Bug: N212

Found by: an independent tester of the operator's tools.

**How it showed.** Once [orders were compare-and-set](../decisions/orders-are-compare-and-set.md), a `move` or `drain` that a leader had logged as it lost its majority was committed ahead of the call-off, which then failed.
Promise D103 had been reworded to allow that, and three tests of it deleted. The rule needs neither. Also, a `call-off` that was interrupted in an outage, and repeated, failed with "no node is joining or leaving".

**Fix.** A node answers a call-off with the changes that it has withdrawn, until its list changes. Once the call-off is recorded, the command reverts those that the list shows, with an ordinary compare-and-set.
So any later order overrules the revert, and no node acts by itself.

| Option | Verdict |
|---|---|
| Nodes revert what they withdrew | That was the old design. A revert outlives its command, which caused N125. |
| The command reverts every difference from its first view | That view may be old, so it would revert other operators' work. |
| The command reverts only what it withdrew | Chosen. |

**Cost.** The command must run until a majority is back. If the node that held the order restarts before it is told, the command fails and names the node.
An operator who reaches only a cut-off node that still holds an order will revert it, even if the others had confirmed it meanwhile. A move is spared if the folder has saved it.

**Tests.** `a_move_that_a_leader_has_logged_is_withdrawn`, `a_drain_that_a_leader_has_logged_is_withdrawn` and `the_end_of_a_drain_that_a_leader_has_logged_is_withdrawn`, on real relays. `reversals.py called_off` has its old verdict again.

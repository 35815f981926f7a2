# A device forgot the blocks that it had heard of on an edge

Bug: ZB1

Found by: the independent test of the fix for [XG5](xg5-an-edges-key-acted-as-any-device.md), which caused it. No release had this.

**How it showed.** Ana's tablet blocked Carl while her phone was on an honest edge. Once the phone's app had been closed, and with no signal, `blocked` did not list him and `unblock` was refused.

**Cause.** A device kept an edge's list only in memory, so that it would never offer it to the relays.

**Fix.** It saves that list, apart from the one that it may offer.

**Test.** `what_a_device_has_heard_of_blocks_through_an_edge_outlasts_a_restart`.

# An edge ended a conversation by a block that the device had seen lifted

Bug: ZB2

Found by: the independent test of the fix for [XG5](xg5-an-edges-key-acted-as-any-device.md), which caused it. No release had this.

**How it showed.** Ana's tablet blocked Carl and unblocked him, and they began a new conversation. A captured edge showed her phone the signed block again, without the lift, and the phone left for good.

**Cause.** Each list from an edge replaced the last, and its lifts with it.

**Fix.** A device remembers the lifts that edges have shown it, until a relay shows the list. It leaves no conversation for such a block. It does not offer those lifts, as an edge can invent them.

**Test.** `an_edge_ends_no_conversation_by_a_block_that_the_device_has_seen_lifted`.

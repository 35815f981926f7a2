# A captured edge can have a device keep a stranger's request

Bug: ZB3

Found by: the independent test of the fix for [XG5](xg5-an-edges-key-acted-as-any-device.md). `598afa08` has it too.

Open: A captured edge can make a stranger's request an ordinary group on all of a person's devices, if one of them is connected through it.

**How it shows.** The edge shows her phone a list which says that she keeps the group. The phone saves that as its consent, and later offers it to the relays as its own answer. The group then has no quota, and that outlasts `revoke-edge`. Its members do not become contacts. A captured relay can do the same.

**Cause.** An answer that a place is only kept has no signature, and `apply_answers` believes one from an edge.

**Fix.** None has been tried. Ignoring such answers from edges would make requests of a new phone's groups until it reached a relay. Devices could sign them, and then believe only signed ones from an edge.

**Test.** `audit/bugs/guards/zb3_an_edge_has_a_phone_write_an_answer.py`, expected to fail.

# A captured edge can have a device keep a stranger's request

Bug: ZB3

Found by: the independent test of the fix for [XG5](xg5-an-edges-key-acted-as-any-device.md). `598afa08` has it too.

Open: By reading, a captured edge can still date back a seat or forge an offer, and so change how a person's answer to a request counts.

**How it showed.** The edge showed her phone a list which said that she kept a stranger's group. The phone saved that as its consent, and later offered it to the relays as its own answer. That outlasted `revoke-edge`.

**Cause.** An answer that a place is only kept had no signature, and was believed from an edge.

**Fix.** Devices sign every answer. One that only an edge has shown counts only with a signature by one of her devices, which is checked when it is used, as a new sibling's key may come later.
Dropping such answers as they came was rejected: a device whose own answer the relays covered by a dropped one would have offered it for ever.

**The same mistake elsewhere.** Reading found four more ways by which an edge's word became a Kept answer:

| The edge's lie | Now |
|---|---|
| An Unanswered answer names a contact as the asker | It needs the signature too |
| A Seat says that it is a replacement phone's | Through an edge, only her answers say so |
| A Seat names the device itself as its adder, which marks it as inherited | That name is dropped |
| A Seat names a contact, and a list then blocks him, so the offer is kept as one from before the block | The block needs the signature |

**Cost.** 64 bytes for each kept place, as for an accepted one. Through an edge, a group is a request until the device reaches a relay if only a device of 0.2.0 has just kept it. A replacement phone that is seated through an edge takes a group as a request if no earlier device ever entered it, or those ran only 0.1.0, unless a contact added her.

**What is left.** A relay's word still counts, as devices of 0.2.0 sign no Kept answer. By reading, and not tried: an edge can date a Seat back, so that her signed answer for an earlier place in that same group covers it, if the adder seats this device only in a later commit. It can also forge an offer from a contact whom she then truly blocks.

**Tests.** `an_answer_that_an_edge_forges_leaves_a_request_one_on_every_device`, `a_block_that_an_edge_forges_has_no_offer_kept`, `what_another_device_has_signed_that_it_keeps_is_believed_through_an_edge`, and [the first case](../../audit/bugs/guards/zb3_an_edge_has_a_phone_write_an_answer.py). The first three rows of the table have no test.

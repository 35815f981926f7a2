# A captured edge can have a device keep a stranger's request

Bug: ZB3

Found by: the independent test of the fix for [XG5](xg5-an-edges-key-acted-as-any-device.md). `598afa08` has it too.

Open: A captured edge can pass a stranger's request off as a contact's, if he has put that contact in the group.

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

Three more had one cause: what an edge's offer had decided could stand although no Entry bore it out. The device now notes such groups, keeps none of them for a block, and judges each again by its signed tree and committer.

| The edge's lie | What stood |
|---|---|
| A Seat is dated back, so that her answer for an earlier place covers it | The group was inherited, and so not judged again |
| A Seat names a contact, whom she then truly blocks | It was kept before it had been entered |
| A Seat names a contact, and a later one is forged | The judgement waited for that one |

**Cost.** 64 bytes for each kept place, as for an accepted one. Through an edge, a group is a request until the device reaches a relay if only a device of 0.2.0 has just kept it. A replacement phone that is seated through an edge takes a group as a request if no earlier device ever entered it, or those ran only 0.1.0, unless a contact added her.

**What is left.** A relay's word still counts, as devices of 0.2.0 sign no Kept answer. And an Entry may name any member as the one who asked for the addition. A newcomer never sees the commit that has the asker's signature.

**Tried,** in [a patch](../tried/an-edge-names-no-asker.patch): through an edge, the device went by the committer, whom a signature shows. The forgery then failed. But through an honest edge, a stranger's request that a contact had only carried became an ordinary group, which is [BK2](bk2-a-request-named-the-wrong-person.md) again. That needs no captured edge, so it was undone.

**Tests.** `an_answer_that_an_edge_forges_leaves_a_request_one_on_every_device`, `a_block_that_an_edge_forges_has_no_offer_kept`, `what_another_device_has_signed_that_it_keeps_is_believed_through_an_edge`, and [the first case](../../audit/bugs/guards/zb3_an_edge_has_a_phone_write_an_answer.py). The first three rows of the first table have no test. Each of the second has one in [`forgeries.rs`](../../crates/device/tests/core/strangers/forgeries.rs), where `an_edge_that_names_a_contact_in_the_group_as_the_asker_leaves_a_request_one` is expected to fail.

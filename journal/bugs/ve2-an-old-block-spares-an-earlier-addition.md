# An earlier release's block spares a group that is older than her new phone

Bug: VE2

Found by: the independent test of the clients at `8c198bde`.

**The fault.** If you blocked somebody before upgrading and have had two devices, a later phone shows groups that they added you to before it enrolled; block them again after upgrading.

**How it showed.** Ana blocked Sam under `414cbc76`, upgraded, and lost her phone. He added her to a group, and she then used her recovery code. The new phone had it as an ordinary group.

**Cause.** Since [ED2's fix](dd5-an-old-block-cost-a-shared-group.md), such a block spares every place that is older than the seat. Its signer recorded only its own groups, and she may have accepted this one elsewhere.
Mending that did not mend the first case. A device signed only when a list arrived, and one with no groups to record never asked for it.

**An earlier fix,** in part. A device that has blocks to sign asks for the list, and is not settled before that. If the signer is the only other device that she has had, its record is whole, and the block applies.

**The rest stayed open.** The list does not show whether a second device has recorded its groups, as devices repeat no answer, and a keep is unsigned.

**Tried.** Applying the block regardless is what caused DD5 and ED2, which lost a group.
Not built: each device could sign that it has recorded its groups, or the block could be dated and compared with the start of the place, which no offer gives.

**Fix.** Now [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md). The old block is in their list already, and needs no signature.

**Test.** `an_earlier_releases_block_holds_on_every_later_phone`.

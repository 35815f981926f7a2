# An earlier release's block failed on a second addition

Bug: VE1

Found by: the independent test of the clients at `8c198bde`.

**How it showed.** Ana had a phone and a laptop, and had blocked Sam under `414cbc76`. Her phone left his group while the laptop slept. He added her again, and the phone showed it.

**Cause.** Since [ED2's fix](dd5-an-old-block-cost-a-shared-group.md), such a block spared every place that was older than the seat, as another device might have kept it.

**Fix.** It spares no place that this device has left unseen, nor a blocked person's undoing of its leave.

**Test.** `an_earlier_releases_block_holds_on_every_later_phone`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

# An earlier release's block failed on a second addition

Bug: VE1

Found by: the independent test of the clients at `8c198bde`.

**How it showed.** Ana had a phone and a laptop, and had blocked Sam under `414cbc76`. Her phone left his group while the laptop slept. He added her again, and the phone showed it.

**Cause.** Since [ED2's fix](dd5-an-old-block-cost-a-shared-group.md), such a block spared every place that was older than the seat, as another device might have kept it.

**Fix.** It spares no place that this device has left unseen, nor a blocked person's undoing of its leave.

**Test.** [`ve1_an_old_block_fails_on_a_second_addition.py`](../../audit/bugs/carrying/ve1_an_old_block_fails_on_a_second_addition.py).

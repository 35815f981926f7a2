# An earlier release's block made a new phone leave a group that she had accepted

Bug: DD5, ED2, ED3

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** Sam's group was only on her laptop, and her phone had blocked him under `414cbc76`. The phone upgraded, and she then used her recovery code. The new phone left that group.

**Cause.** Since FC3's fix an upgraded device signs its old blocks. That implies a record of the groups that she keeps, and it had only its own.

**Fix.** Such a block applies only to a place that begins with the seat that is being judged. Our first fix spared her groups only once the signer had ended, and the independent test of the fixes at `2cdb0b93` found the rest (ED2), and that it let the blocked person in after a recovery (ED3).

**Cost.** A new device shows an unanswered request by that person, until she blocks him again. [VE1](ve1-an-old-block-failed-on-a-second-addition.md) and [VE2](ve2-an-old-block-spares-an-earlier-addition.md) later narrowed what the block spares.

**Tests.** `a_block_costs_no_device_a_group_that_she_was_in` and `an_earlier_releases_block_holds_on_every_later_phone`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

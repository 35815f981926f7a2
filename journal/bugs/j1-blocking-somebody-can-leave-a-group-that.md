# Blocking somebody can leave a group that you share with them

Bug: J1, B5, WP1

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** Ana wrote in Bram's group on her phone, and later blocked him. Her laptop, which had been closed, left the group and erased it. So did a phone that was put back from a backup, and a device on which a request had stayed open after she accepted it on another.

**Cause.** Consent was only on the device that gave it, but the block list reached them all. A device that lacked the consent took the group for a blocked person's request.

**Fix.** Each device records the places that it keeps in [the account's list](../decisions/answers-belong-to-the-person.md), and no device leaves one of those.

**Tried first.** Dating the list, and leaving only a place that began later. That could not tell the device which blocks that another had accepted, and it left a flooder's earlier groups standing.

**Test.** `a_block_costs_no_device_a_group_that_another_had_accepted`, `the_device_that_blocks_keeps_a_request_that_another_has_accepted`, `an_earlier_releases_block_holds_on_every_later_phone`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

# The block list is unsigned

Bug: K13

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** A relay that added an entry to the list, or named a blocked person as a Seat's adder, made the device leave that group. A stolen phone's blocks went on doing so after it was revoked.

**Cause.** The device left on the relay's word, both for what its user had ruled out and for who had added it.

**Fix.** A device signs each block, decline and record of a request. It leaves a group only on the signature of a device that its own verified list shows as valid, and only once the Entry has shown who began the place,
or the user has been shown it as that person's request. Any other entry only hides the group. That is no more than a relay can do by withholding the Seat, and `blocked` lists it and `unblock` undoes it.
Until it is revoked, a stolen phone is still its owner.

**Cost.** 64 bytes for each of those facts. Each addition by a blocked person costs a tree, up to 8 MiB for that person, after which his groups are only hidden. Once the device that made a block has ended, as after a recovery,
the block only hides until it is repeated. Devices store format 25, and the sequencer 12.

**Since.** What this fix hid is now [either left or shown](fc3-an-old-decline-kept-her-in-a-group-unseen.md).

**Tests.** `a_block_that_a_relay_forges_leaves_no_group`, `a_decline_that_a_relay_forges_leaves_no_group`, `a_relay_that_names_a_blocked_person_as_the_adder_costs_no_group` and
`a_lost_phones_block_refuses_a_contact_openly_until_it_is_lifted`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

# After `decline`, a contact who adds you back cannot wake you

Bug: Y7

Found by: the independent test of push and the bindings at `414cbc76`.

**How it showed.** Ben declined a request. A contact added him to that group again and mentioned him, and no push came.

**Cause.** The report's `NOTHING` outlasted the seat, and the decline silenced the group whoever added him.

**Fix.** A level holds only for the seat that it was reported of. A decline silences only an adder who is in none of the device's ordinary groups.

**Test.** `a_group_that_was_declined_wakes_a_device_whoever_adds_it_again`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

# Linking a new phone and revoking the old one turns a stranger's requests into ordinary groups

Bug: VB1

Found by: the independent test of the clients at `9c3e7339`.

**How it showed.** A stranger's unanswered request stays a request on a linked phone, also if the old one is then revoked.

**Cause.** The relay marked the offer as a replacement once the old phone had ended, and the device then discarded the Welcome's word that it was a request.

**Fix.** [A person's answers are in one list](../decisions/answers-belong-to-the-person.md), which the new phone goes by, however it was seated.

**Test.** `a_block_costs_no_device_a_group_that_she_was_in`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

# A blocked person's second addition erased an earlier request

Bug: EE6

Found by: the independent test of the last fixes at `95ca3a0f`.

**Cause.** As [DE3](de3-a-blocked-persons-addition-erased-a-request.md), but the device first put the group down to its later adder, and then took the earlier seat for his too.

**Fix.** It keeps that seat's history before it does so.

**Test.** `a_blocked_persons_addition_disturbs_no_other_seat`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

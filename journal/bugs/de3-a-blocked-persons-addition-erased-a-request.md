# A blocked person's addition erased an earlier request on her second device

Bug: DE3

Found by: the independent test of the fixes to requests at `ea4ca490`.

**How it showed.** A stranger added her, wrote, and removed her. Then somebody whom she had blocked added her. The device that connected second erased the stranger's message.

**Cause.** The first device's answer had it leave at once, and it kept an earlier seat's history only on examining the new seat.

**Fix.** It does so on either path.

**Test.** `a_blocked_persons_addition_disturbs_no_other_seat`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

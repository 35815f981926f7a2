# An upgraded laptop left a contact's group

Bug: DD2

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** Under an earlier release the laptop had left a group in which her phone stayed. A member of that one then added her to a group that she had declined, and the laptop left it.

**Cause.** DC6's fix doubts who is a stranger only after a recorded leave, and earlier releases recorded none.

**Fix.** An upgrade records each ended seat as possibly such a leave.

**Cost.** Such a device, if she has another, shows a stranger's repeat until that other has declined it.

**Test.** `a_decline_is_not_remembered`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

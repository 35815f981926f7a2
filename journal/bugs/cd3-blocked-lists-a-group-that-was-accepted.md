# `blocked` listed the decline of a group that had since been accepted

Bug: CD3

Found by: following a lead of the independent tests after `e8b29c23`.

**Cause.** Only `unblock` lifted a decline.

**Fix.** Accepting the group, or writing there, lifts it on all her devices.

**Test.** `a_decline_is_not_remembered`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

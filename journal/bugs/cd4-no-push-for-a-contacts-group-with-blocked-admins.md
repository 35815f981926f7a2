# A contact's addition brought no push if the group's admins were all blocked

Bug: CD4

Found by: following a lead of the independent tests after `e8b29c23`.

**Cause.** A device turns only a stranger away from such a group. The relays silenced it whoever had added her.

**Fix.** They now make the same exception for a contact as after a decline.

**Test.** `a_group_whose_admins_are_blocked_wakes_a_device_whoever_else_adds_it`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

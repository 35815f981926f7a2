# `blocked` listed the decline of a group that had since been accepted

Bug: CD3

Found by: following a lead of the independent tests after `e8b29c23`.

**Cause.** Only `unblock` lifted a decline.

**Fix.** Accepting the group, or writing there, lifts it on all her devices.

**Test.** `accepting_a_group_takes_its_decline_off_the_list`.

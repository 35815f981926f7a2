# An outsider learnt who was in a live group

Bug: XG8

Found by: the independent test of the guards at `598afa08`.

**How it showed.** An outsider reported a live group with everybody in it, and named a member as its witness. Her phone sent the true roll, and his permit then had just the true members and admins.

**Cause.** The relays took reports of live groups, and a device answered any prompt.

**Fix.** Both now refuse. The same worked on a frozen group that the backup lacked, where the first report is taken on trust: a device that had a permit could ask for it again at any epoch, and was not checked again. Now it must still have a seat, and no answer depends on a roll that lacks it.

**Test.** `a_live_group_is_never_frozen_too`, `an_outsider_who_reports_a_young_group_first_learns_nothing_from_a_members_roll`, and `a_device_says_nothing_of_a_group_that_it_is_following_when_it_is_named_as_a_witness`.

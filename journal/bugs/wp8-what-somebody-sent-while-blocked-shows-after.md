# What somebody sent while blocked shows after an unblock

Bug: WP8

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** One device declined a blocked man's group unseen. After she unblocked him, her other device, which had been closed, showed it.

**Cause.** Nothing recorded a decline that a block had caused, and each device judged by the present list.

**Fix.** A device remembers the last 256 places that it left so, and adds them to [the list](../decisions/answers-belong-to-the-person.md) with its next unblock.

**Test.** `a_blocked_contacts_group_shows_on_no_device_whether_online_asleep_or_new`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

# A returner never believed that its old seat had gone

Bug: G15

Found by: the independent test of membership at `414cbc76`.

Ben was removed while his phone was off, and added again on day 40. Each `read` gave up after five seconds, until the new Welcome had expired too.

**Cause.** The relay had forgotten the old seat, and refused to follow it. The device believed that only after twelve refusals in a row, in case the node was behind. That took longer than a command waits, and each process counted afresh.

**Fix.** No node that answers is behind by the whole retention period. So a device that has not read the group for that long believes the third refusal. It does not believe the first,
because a rejoin that went ahead of the new seat's offer would pass over that seat's Welcome.
A command that writes in such a group first catches up on it, so its message goes to the new seat and does not fail with the old one.

**Tests.** `one_short_connection_shows_a_device_that_its_removal_has_expired_unread` and `a_device_that_was_removed_over_a_month_ago_and_added_again_can_send_at_once`.

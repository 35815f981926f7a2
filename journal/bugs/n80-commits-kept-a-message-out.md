# A device took an old Removal for its own departure, and never sent again

Bug: N80

Found by: a soak of the simulator with hostile members; by whom is not recorded.

**How it showed.** In `--hostile` seed 78475521934742, a phone's message waited for over 10 s while an attacker kept committing. The commits had nothing to do with it. The phone never posted the message,
and would have refused every later one, although it was a member.

**Cause.** The phone was removed and added again, with a Welcome that it could not open. A Removal from before that, which also named another device, was then logged as a departure. The relay counted only the
other device. A device tells that a Removal is older than its seat by the epoch of that seat, which it noted only when the Welcome opened. So it believed that it was going, and nothing ever corrected that.
It also forgot that epoch when a commit or its Welcome had expired unread.

**Fix.** A device notes the epoch of its seat whether or not it can open the Welcome, and keeps it through a gap.

**Cost.** None.

**Tests.** `a_message_gets_in_within_ten_seconds_while_an_attacker_keeps_committing` used to replay the seed, and now builds that scene.
`a_device_that_has_lost_its_place_in_the_log_still_knows_when_its_seat_began` has the two gaps. Both fail without the fix. The seed passes, with the same checks.

**Checked independently,** by reading each way into a seat and through a gap. No fault was found.

A second check found that both tests fail without the fix, and the seed passes. The replaced test still allows the message only 10 s of commits, though an honest member now makes them.

The helper `with_misled_joiner` was split for these tests. By an independent reading, it makes the same three changes and asserts the same of each.

# What somebody sent while blocked shows after an unblock

Bug: WP8

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** One device declined a blocked man's group unseen. After she unblocked him, her other device, which had been closed, showed it.

**Cause.** Nothing recorded a decline that a block had caused, and each device judged by the present list.

**Fix.** A device remembers the last 256 places that it left so, and adds them to [the list](../decisions/answers-belong-to-the-person.md) with its next unblock.

**Test.** `what_was_declined_during_a_block_stays_declined_on_a_device_that_slept_through_it`.

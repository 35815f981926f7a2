# A leave with no seat ended nothing

Bug: XR8

Found by: the independent check of a record of requests at `598afa08`.

**How it showed.** `leave @ben` on a linked device that lacked the conversation exited with 0, and it went on. A later `devices share` then ended it.

**Cause.** [The fix for DM3](dm3-a-leave-before-the-seat-ends-nothing.md) kept the leave until a seat came, but reported it as done. It also declined that seat unread.

**Fix.** The leave stays queued, and the device [signs an answer](../decisions/only-declining-stops-reading.md) by which any of her seated devices makes it. `decline` there does the same.

**Test.** `a_leave_or_decline_with_no_seat_is_queued_until_a_seated_device_has_made_it`, `a_new_phone_that_has_left_before_its_seat_came_reads_what_was_saved_for_it`.

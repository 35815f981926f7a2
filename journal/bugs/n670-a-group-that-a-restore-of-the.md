# A group that a restore of the relays had lost could not be left

Bug: N670

Found by: the checks of the unreleased work at `4b984d6`.

**Cause.** A leave ends when the log confirms it, and a device reads nothing in a log that has been rolled back.

**Fix.** There it leaves as it declines a request: at once, and it repeats its removal whenever a relay still offers the seat. What was queued there ends as unknown.

**Test.** `a_group_that_has_been_rolled_back_is_in_trouble_and_can_be_left` and `a_group_that_a_restore_has_stopped_or_lost_says_so_and_can_be_left`.

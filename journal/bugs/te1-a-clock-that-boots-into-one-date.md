# A phone that always boots into the same date never asked about revocations

Bug: TE1

Found by: an independent review of the proof for A25, by reading.

**How it showed.** A captured relay left a member's revocation out of a group's log. Two days later a phone started with the date at which it had stopped, and the thief read its next message.

**Cause.** The [daily check](../decisions/senders-recheck-members-daily.md) was due by the device's own clock alone.

**Fix.** It is also due once the relays' clock is a day from it. An earlier run's check is void too if the device's clock is now earlier, or if the last record that it read, or its invitation, is a day later. A relay cannot take those two back.
So the check is missed only if the clock stood still, and a captured relay has hidden every later time from the device, in records too.

**Cost.** A device whose clock is a day wrong asks once in each run, for each group that it writes in. On the command line, that is each `send`.

**Tests.** `nor_from_a_phone_that_always_boots_into_the_same_date` and `a_sender_whose_clock_is_slow_asks_about_the_members_once_in_each_run` fail without the fix. Both are in memory.

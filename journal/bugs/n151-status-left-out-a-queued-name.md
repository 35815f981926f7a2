# `status` said that nothing was queued while a new name or topic was

Bug: N151
Found by: an independent tester of the command line

**How it showed.** With no relay running, `rename` or `topic` exited with 4, and `status` then said "Nothing is queued". It is a sibling of [N89](n89-status-left-out-what-was-queued.md).

**Cause.** The list of what is queued had a group's unsent messages and its wishes, and a new name or topic is neither.

**Fix.** The list has them too, so `status` counts them, and commands wait for them as for a queued message. Like a queued message, one that cannot go yet no longer keeps the device from counting as caught up.

**Cost.** None.

**Test.** `status_counts_a_queued_name_and_a_queued_topic`.

**Attacked independently** on real relays. Nothing was found.

# A restart undid a later unmute

Bug: YB5

Found by: the independent check of a record of requests at `598afa08`.

**How it showed.** Ben unmuted a restarted group. His laptop heard of the restart later, and both ended muted.

**Cause.** The laptop copied the old group's mute to the new one, and dated that as a new choice.

**Fix.** Nothing is copied. A choice keeps the date on which it was given, in [every group of its conversation](../decisions/a-conversation-outlives-its-groups.md).

**Test.** `a_device_that_hears_of_a_restart_late_does_not_undo_an_unmute`.

# A blocked person can keep adding you to a group that you have left

Bug: G21

Found by: the independent test of membership at `414cbc76`.

**How it showed.** Ana left a group and blocked Eve, who was offline. Eve added her again, and the group came back as an ordinary one, as often as she left.

**Cause.** The offer came while the device still counted itself a member, so the old consent stood and the list was never consulted.

**Fix.** Every Entry is judged before it is entered. What is kept is a place, which ends with a leave, and not a group.

**Test.** `a_blocked_person_cannot_undo_a_leave_that_the_device_has_yet_to_read`.

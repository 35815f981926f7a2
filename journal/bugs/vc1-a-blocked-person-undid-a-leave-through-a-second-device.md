# A blocked person undid a leave if she had another device

Bug: VC1

Found by: the independent test of the clients at `e8b29c23`.

**How it showed.** Ana blocked Sam and left his group on her phone. His `add` put it back, and rang it, as long as her laptop stayed.

**Cause.** What is kept is a place, and the laptop held that open.

**Fix.** A device records that it chose to leave, until it next enters. A blocked person's seat then counts as a new place, which no earlier answer keeps. The relays judge pushes likewise.

**Cost.** The relays cannot tell a leave from a removal. So a device that was removed, and that a blocked person adds again, gets no push from that group until it has connected.

**Test.** `a_blocked_person_cannot_undo_a_leave_although_another_device_holds_the_place` and `a_blocked_person_wakes_no_device_that_has_left_a_group_which_another_keeps`.

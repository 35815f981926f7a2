# An unconfirmed group held a removal, and every roster

Bug: G7

Found by: the independent test of membership at `414cbc76`

A clerk came back after 35 days, and removed a worker. The command said that the removal was queued, it never went, and the worker read on. Each `roster apply` then timed out, even for other groups.

**Cause.** A device that doubts its group's tree sent only a leave. The roster queued additions in such a group, and each later run waited for them.

**Fix.** A Removal is signed over no tree and only takes access away, so it goes as it does from a device that has yet to rejoin, and another member commits it. A leave follows the removals.
With no other member online, `remove` returns once the log has the request, as the group then takes no message.

A roster reports such a group as a problem of its rows, and waits for nothing that is queued there.

**Tests.** `a_removal_does_not_wait_for_a_group_to_be_confirmed`, and [`g7_unconfirmed_group_holds_a_removal.py`](../../audit/bugs/membership/g7_unconfirmed_group_holds_a_removal.py). Commits are now kept for two years, so that script's absence passes on relays of `414cbc76`.

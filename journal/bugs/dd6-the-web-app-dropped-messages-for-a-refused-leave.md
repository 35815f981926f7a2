# The web app dropped messages for a leave that was then refused

Bug: DD6

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** She had deleted a group's messages, and later asked to leave it while offline. The leave was refused, and a message that had come meanwhile was gone.

**Cause.** LC4's fix stored nothing of an empty group from the moment that a leave was queued.

**Fix.** The app drops messages only once the relays have confirmed the leave, and only of a group that she emptied and left while it was offline to make room. A confirmed leave is no longer refused for a later addition.
So that a flood does not fill the browser before the confirmation, a device follows a backlog that the relay has suspended only once its leave has been answered.

**Tried.** Waiting for the confirmation without holding the backlog: LC4's test failed in one run of six.

**Cost.** After a leave, a backlog of over 64 KiB waits for the answer, for at most about 24 s. If none comes, or the leave waits behind something else that is queued there, the backlog is stored, and she may have to delete it again.

**Tests.** "a full phone loses no message for a leave that is refused" in `web/tests/losses.spec.ts`, `a_long_backlog_is_read_only_once_a_leave_is_confirmed`, `a_leave_that_is_overtaken_or_unanswered_keeps_no_backlog_from_being_read` and `a_leave_that_has_been_confirmed_is_not_refused`.

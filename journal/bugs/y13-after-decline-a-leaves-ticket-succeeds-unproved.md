# After `decline`, a leave's ticket succeeded unproved, and a creation's never ended

Bug: Y13

Found by: the independent test of push and the bindings at `414cbc76`.

A program called `leave` and then `decline` with no relay in reach, and was told that it had left.

**Cause.** Closing a group ended a leave as done, and did not end a creation at all.

**Fix.** A device that declines reads no more, so a leave that it has not seen in the log ends as unknown. A creation ends as failed.

**Test.** `declining_offline_ends_a_leave_as_unknown_and_a_creation_as_failed`.

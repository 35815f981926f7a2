# `decline` exited with 0 before the leave was in the log

Bug: G24

Found by: the independent test of membership at `414cbc76`.

The leader was killed just afterwards, and the person was still a member.

**Cause.** The command gave the relay time to hear, but a removal waits in its scheduler before it is logged.

**Fix.** It waits until the relay offers the seat as ended, which goes by the applied log.

**Cost.** `decline` takes a second or more, as the device asks that often.

**Test.** `a_decline_that_has_succeeded_outlasts_a_crash`.

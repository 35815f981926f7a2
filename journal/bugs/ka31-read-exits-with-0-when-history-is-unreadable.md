# `read` exits with 0 when history is unreadable

Bug: KA31

Found by: the review of the journal at `598afa08`.

**How it showed.** With every fragment of a backlog spoilt, `read` printed none of it, warned that it might be out of date, and exited with 0.

**Cause.** It treated a backlog that would not come like having no signal.

**Fix.** If a relay has answered and the rest of the log has stopped coming for 5 s, `read` prints what it has and exits with 5. With no relay in reach, or if `--timeout` cuts short a backlog that is coming, it exits with 0, as before.

**Test.** `audit/bugs/device/xu6_ka31_what_is_missing_is_said.py`.

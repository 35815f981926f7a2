# Offline, `decline` exited with 0 although the device was still a member

Bug: J11

Found by: the independent test of the record against every promise at `414cbc76`.

`status` counted nothing as queued either.

**Cause.** The command only tried to catch up, which is no error offline.

**Fix.** It waits, as queued work does, until the relay offers the seat as ended. `status` counts a decline until then, and stays for it.

**Test.** `a_decline_is_queued_until_the_log_has_it`.

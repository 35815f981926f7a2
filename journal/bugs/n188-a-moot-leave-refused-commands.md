# A queued leave that was moot had commands refused

Bug: N188

Found by: an independent tester of the fix of N163.

**How it showed.** On real relays, Bram's `leave` was queued offline. Ana removed him and added him again, which made that leave moot. His `send` and `rotate` exited with 3, "this device is leaving the group", each time until he ran `status`.

**Cause.** [N163's fix](n163-a-member-was-refused-by-stale-state.md) catches up first if the log shows the device as departing. But the device also refuses these commands while a leave is only queued.

**Fix.** `send`, `attach`, `add` and `rotate` catch up first in that case too. `remove` and `leave` do not: a queued leave refuses neither, and catching up would send the leave ahead of the removal.

**Cost.** While a leave is queued, those four commands can take 5 s to look for a relay, and 5 s to wait for the leave, before they are refused.

**Test.** `a_queued_leave_that_is_moot_refuses_no_command` fails without the fix.

**Attacked independently** on real relays. Nothing new was found.

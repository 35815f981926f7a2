# SE3's fix revived a revoked phone, and dropped edits

Bug: HE1, HE4, HE6

Found by: the independent test of the fixes to relays at `ea4ca490`.

| Bug | How it showed | Cause |
|---|---|---|
| HE1 | After a restore, a revoked phone enrolled again and read | `invite` had dated it by a cluster's time that was ahead. The restore set that back, so the invitation looked new |
| HE4 | With one relay of three down, one slow clock put the time 60 s behind | The test for "no clock is ahead" used a figure in whole minutes |
| HE6 | The later of two edits was dropped | A queued edit is dated as if the cluster's time ran at full speed |

**Fix.** Both parts of the fix of [SE3](se3-the-clusters-time-stayed-ahead.md) were undone.

**Tests.** [`he1_a_future_dated_invitation_outlasts_a_restore.py`](../../audit/bugs/restores/he1_a_future_dated_invitation_outlasts_a_restore.py) and [`he4_one_slow_clock_halves_the_time.py`](../../audit/bugs/restores/he4_one_slow_clock_halves_the_time.py).

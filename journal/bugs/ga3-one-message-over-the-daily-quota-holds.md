# One message over the daily quota holds up `devices revoke-this`

Bug: GA3

Found by: the independent test of the fixes to devices.

Open: One message over the daily quota holds up `devices revoke-this`.

**How it showed.** `devices revoke-this` exits with 4, later commands neither do it nor say why, and the device reads on.

**Not reached.** No fix has been tried.

**Test.** [`ga2_ga3_revoke_this_is_held_in_silence.py`](../../audit/bugs/revoking/ga2_ga3_revoke_this_is_held_in_silence.py), expected to fail.

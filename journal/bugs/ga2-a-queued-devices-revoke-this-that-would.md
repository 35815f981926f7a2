# A queued `devices revoke-this` that would cost a group waits for good

Bug: GA2

Found by: the independent test of the fixes to devices.

Open: A queued `devices revoke-this` that would cost a group waits for good, and no command says why.

**How it showed.** `devices revoke-this` exits with 4, later commands neither do it nor say why, and the device reads on.

**Not reached.** No fix has been tried.

**Test.** [`ga2_ga3_revoke_this_is_held_in_silence.py`](../../audit/bugs/revoking/ga2_ga3_revoke_this_is_held_in_silence.py), expected to fail.

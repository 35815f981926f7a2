# `devices revoke-this` ends your place in a group that the phone has been seated in but has not yet entered

Bug: GA1

Found by: the independent test of the fixes to devices.

Open: `devices revoke-this` ends your place in a group that the phone has been seated in but has not yet entered.

**How it showed.** `devices revoke-this` ends the place and role in a group whose seat the phone has not yet entered.

**Not reached.** No fix has been tried.

**Test.** [`ga1_revoke_this_ends_places_not_yet_entered.py`](../../audit/bugs/revoking/ga1_revoke_this_ends_places_not_yet_entered.py), expected to fail.

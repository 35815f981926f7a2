# A new phone shows requests that she had turned away

Bug: DD7, DD8

Found by: the independent test of the fixes at `e6414bd8`.

Open: A replacement phone shows repeats of a request that you declined, if you have ever left a group, and requests by somebody whom you blocked on a phone that was never upgraded.

**Cause.** Her acceptance of a group outlasts it. The new phone never has that group, so it never knows all her contacts (DD7). Only the lost phone would have signed its old block (DD8).

**Not reached.** A leave by her last device could withdraw the acceptance. For the block, see [CD2](cd2-a-block-that-cannot-be-verified.md).

**Test.** [`dd7_dd8_a_new_phone_shows_what_she_had_turned_away.py`](../../audit/bugs/carrying/dd7_dd8_a_new_phone_shows_what_she_had_turned_away.py), expected to fail.

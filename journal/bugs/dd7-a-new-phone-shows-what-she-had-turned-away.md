# A new phone shows requests that she had turned away

Bug: DD8

Found by: the independent test of the fixes at `e6414bd8`.

Open: A replacement phone shows requests by somebody whom you blocked on a phone that was never upgraded, until you block them again.

**Cause.** Her acceptance of a group outlasts it. The new phone never has that group, so it never knows all her contacts (DD7). Only the lost phone would have signed its old block (DD8).

**Fix** of DD7. Before it shows a repeat for that reason, a device asks the relays which of her accepted groups she is no longer in.
A record by the device that leaves would have missed a removal that the lost phone never read.

**DD8 is open.** The block is unsigned, and its only witness is lost, so the new phone gets the same bytes as from a relay that forged it: see [CD2](cd2-a-block-that-cannot-be-verified.md).

**Tests.** `a_new_phone_turns_a_repeat_away_although_she_has_left_a_group_that_it_never_had`, and [`dd8_a_new_phone_shows_what_she_had_turned_away.py`](../../audit/bugs/carrying/dd8_a_new_phone_shows_what_she_had_turned_away.py), which is expected to fail.

# A deferred succession can pass over the named successor

Bug: GE2

Found by: the independent test of the fixes to keys and seats at `ea4ca490`.

Open: While a group that 0.1.0 opened to removals waits for its members' upgrades to get a new admin, any member can remove the named successor, and so become the admin.

**Cause.** The fix of [HC5](hc5-k19s-commit-stops-older-devices.md) [defers such a succession](../decisions/a-succession-waits-for-every-upgrade.md), and until then anyone may remove anyone. She was also passed over if she replaced her old phone by a recovery, as that ended the wait while she had no seat.

**Fix,** of the second. A named successor who has a place comes before the member of longest standing.

**Proof** for the first. `414cbc76` accepts only one policy there, which lets anyone remove. A member could as well have removed the admin herself under that rule. To undo the deferral would bring back HC5, which loses messages.

**Test.** [`ge2_a_deferred_succession_passes_over_the_named_heir.py`](../../audit/bugs/releases/ge2_a_deferred_succession_passes_over_the_named_heir.py), whose `ousted` is expected to fail.

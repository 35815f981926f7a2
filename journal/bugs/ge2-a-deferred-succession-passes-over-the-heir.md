# A deferred succession could pass over the named successor

Bug: GE2

Found by: the independent test of the fixes to keys and seats at `ea4ca490`.

**Cause.** The fix of [HC5](hc5-k19s-commit-stops-older-devices.md) [defers such a succession](../decisions/a-succession-waits-for-every-upgrade.md), and until then anyone may remove anyone. She was also passed over if she replaced her old phone by a recovery, as that ended the wait while she had no seat.

**Fix.** A named successor who has a place comes before the member of longest standing. [The relays treat the heir as the admin at once](../decisions/the-relays-do-not-defer.md), so they refuse her removal, and a late succession that passes her over.

**A wrong guess.** We had a proof that her removal could not be prevented, as `414cbc76` accepts only a policy that lets anyone remove. It overlooked that relays may refuse what members would accept.

**Tests.** `while_the_succession_waits_nobody_removes_the_heir`, `nor_takes_her_place_when_the_wait_is_over` and `where_the_relays_know_no_heir_nobody_removes_anybody_else`.
[`ge2_a_deferred_succession_passes_over_the_named_heir.py`](../../audit/bugs/releases/ge2_a_deferred_succession_passes_over_the_named_heir.py) uses the released programs.

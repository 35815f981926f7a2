# A deferred succession could pass over the named successor

Bug: GE2

Found by: the independent test of the fixes to keys and seats at `ea4ca490`.

**Cause.** The fix of [HC5](hc5-k19s-commit-stops-older-devices.md) [defers such a succession](../decisions/a-succession-waits-for-every-upgrade.md), and until then anyone may remove anyone. She was also passed over if she replaced her old phone by a recovery, as that ended the wait while she had no seat.

**Fix.** A named successor who has a place comes before the member of longest standing. [No succession is deferred any more](../decisions/no-succession-is-deferred.md), and where one was, the relays refuse to remove anybody else until it has ended.

**A wrong guess.** We had a proof that her removal could not be prevented, as `414cbc76` accepts only a policy that lets anyone remove. It overlooked that relays may refuse what members would accept.

**Tests.** `the_successor_is_named_at_once_though_a_member_has_an_earlier_releases_leaf` and `until_then_no_member_removes_the_heir_or_takes_her_place`.
[`ge2_a_deferred_succession_passes_over_the_named_heir.py`](../../audit/bugs/releases/ge2_a_deferred_succession_passes_over_the_named_heir.py) uses the released programs.

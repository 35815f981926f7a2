# The check of D112 misses its premise in about one run of seventy

Bug: N673

Found by: the checks of the unreleased work at `4b984d6`.

**How it showed.** The test waited for a rejoin that never came, in 3 of 200 runs. Once relays kept commits for two years, it failed in the one run that we made.

**Cause.** It gave the relays 10 s to expire a commit. A device that could still fetch that one needed no rejoin.

**Fix.** The captured relay now keeps that commit back itself. The assertion is unchanged, and 86 runs in a row passed.

**Test.** `a_device_that_is_misled_about_seniority_as_it_rejoins_shows_another_code`.

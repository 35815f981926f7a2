# The check of D112 misses its premise in about one run of seventy

Bug: N673

Found by: the checks of the unreleased work at `4b984d6`.

Open: The check of D112 misses its premise in about one run of seventy.

**Not reached.** No fix has been tried.

**Test.** None yet.

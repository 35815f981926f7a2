# The web app takes a relay of another version for a final rejection

Bug: N550

Found by: the checks of the unreleased work at `4b984d6`.

Open: The web app takes a relay of another version for a final rejection.

**Not reached.** No fix has been tried.

**Test.** None yet.

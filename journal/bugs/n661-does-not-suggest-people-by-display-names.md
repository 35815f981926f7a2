# `@` does not suggest people by display names that have not been on show

Bug: N661

Found by: the checks of the unreleased work at `4b984d6`.

Open: `@` does not suggest people by display names that have not been on show.

**Not reached.** No fix has been tried.

**Test.** None yet.

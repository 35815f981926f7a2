# A tap on the push for a new group says that there is no such group, until it has been joined

Bug: N663

Found by: the checks of the unreleased work at `4b984d6`.

Open: A tap on the push for a new group says that there is no such group, until it has been joined.

**Not reached.** No fix has been tried.

**Test.** None yet.

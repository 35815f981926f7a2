# A group that you have left stays on the list until another member comes online

Bug: N660

Found by: the checks of the unreleased work at `4b984d6`.

Open: A group that you have left stays on the list until another member comes online.

**Not reached.** No fix has been tried.

**Test.** None yet.

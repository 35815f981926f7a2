# After a mistyped code, the right one no longer works in that home

Bug: U5

Found by: the independent test of the public interfaces at `414cbc76`.

Open: After a mistyped code, the right one no longer works in that home.

**Not reached.** No fix has been tried.

**Test.** None yet.

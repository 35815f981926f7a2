# "Correct" can make a disappearing message permanent

Bug: WT10

Found by: the independent test of the web app at `414cbc76`.

Open: "Correct" can make a disappearing message permanent.

**Not reached.** No fix has been tried.

**Test.** None yet.

# Several small displays about what is kept are wrong

Bug: WK13

Found by: the independent test of the web app at `414cbc76`.

Open: Several small displays about what is kept are wrong.

**Not reached.** No fix has been tried.

**Test.** None yet.

# Several small displays in a chat are wrong

Bug: WT14

Found by: the independent test of the web app at `414cbc76`.

Open: Several small displays in a chat are wrong.

**Not reached.** No fix has been tried.

**Test.** None yet.

# A message that is sent just as another tab takes over can be lost or left in the box

Bug: WK12

Found by: the independent test of the web app at `414cbc76`.

Open: A message that is sent just as another tab takes over can be lost or left in the box.

**Not reached.** No fix has been tried.

**Test.** None yet.

# A reply says that its message is not on this device

Bug: WK11

Found by: the independent test of the web app at `414cbc76`.

Open: A reply says that its message is not on this device, although it is.

**Not reached.** No fix has been tried.

**Test.** None yet.

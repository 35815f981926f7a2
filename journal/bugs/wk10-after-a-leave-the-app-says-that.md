# After a leave, the app says that the relays have yet to hear of it

Bug: WK10

Found by: the independent test of the web app at `414cbc76`.

Open: After a leave, the app says that the relays have yet to hear of it.

**Not reached.** No fix has been tried.

**Test.** None yet.

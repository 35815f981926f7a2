# The web app promises pushes although the relays have no push key

Bug: WK5

Found by: the independent test of the web app at `414cbc76`.

Open: The web app promises pushes although the relays have no push key.

**Not reached.** No fix has been tried.

**Test.** None yet.

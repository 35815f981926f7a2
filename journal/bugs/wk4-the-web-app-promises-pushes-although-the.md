# The web app promises pushes although the relays refuse its push service

Bug: WK4

Found by: the independent test of the web app at `414cbc76`.

Open: The web app promises pushes although the relays refuse its push service.

**Not reached.** No fix has been tried.

**Test.** None yet.

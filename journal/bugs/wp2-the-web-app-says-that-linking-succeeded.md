# The web app says that linking succeeded

Bug: WP2

Found by: the independent test of the web app at `414cbc76`.

Open: The web app says that linking succeeded, and then gives up.

**Not reached.** No fix has been tried.

**Test.** None yet.

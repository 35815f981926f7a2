# Recovery turns a stranger's requests into ordinary groups

Bug: WP3

Found by: the independent test of the web app at `414cbc76`.

Open: Recovery turns a stranger's requests into ordinary groups.

**Not reached.** No fix has been tried.

**Test.** None yet.

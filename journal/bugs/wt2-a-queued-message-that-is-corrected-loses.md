# A queued message that is corrected loses its place in the order

Bug: WT2

Found by: the independent test of the web app at `414cbc76`.

Open: A queued message that is corrected loses its place in the order.

**Not reached.** No fix has been tried.

**Test.** None yet.

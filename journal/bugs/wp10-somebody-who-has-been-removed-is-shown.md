# Somebody who has been removed is shown wrong details

Bug: WP10

Found by: the independent test of the web app at `414cbc76`.

Open: Somebody who has been removed is shown wrong details.

**Not reached.** No fix has been tried.

**Test.** None yet.

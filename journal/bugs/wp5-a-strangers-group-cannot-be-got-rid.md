# A stranger's group cannot be got rid of once it has been answered

Bug: WP5

Found by: the independent test of the web app at `414cbc76`.

Open: A stranger's group cannot be got rid of once it has been answered.

**Not reached.** No fix has been tried.

**Test.** None yet.

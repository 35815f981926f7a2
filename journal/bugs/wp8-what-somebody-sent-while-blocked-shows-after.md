# What somebody sent while blocked shows after an unblock

Bug: WP8

Found by: the independent test of the web app at `414cbc76`.

Open: What somebody sent while blocked shows after an unblock.

**Not reached.** No fix has been tried.

**Test.** None yet.

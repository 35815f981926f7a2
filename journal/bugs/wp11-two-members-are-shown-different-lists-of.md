# Two members are shown different lists of epochs

Bug: WP11

Found by: the independent test of the web app at `414cbc76`.

Open: Two members are shown different lists of epochs.

**Not reached.** No fix has been tried.

**Test.** None yet.

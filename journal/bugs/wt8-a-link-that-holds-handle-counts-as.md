# A link that holds `/@handle` counts as a mention

Bug: WT8

Found by: the independent test of the web app at `414cbc76`.

Open: A link that holds `/@handle` counts as a mention.

**Not reached.** No fix has been tried.

**Test.** None yet.

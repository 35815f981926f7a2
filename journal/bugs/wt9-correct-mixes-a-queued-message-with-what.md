# "Correct" mixes a queued message with what is being typed

Bug: WT9

Found by: the independent test of the web app at `414cbc76`.

Open: "Correct" mixes a queued message with what is being typed.

**Not reached.** No fix has been tried.

**Test.** None yet.

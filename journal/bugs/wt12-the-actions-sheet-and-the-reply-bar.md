# The actions sheet and the reply bar show words from before an edit

Bug: WT12

Found by: the independent test of the web app at `414cbc76`.

Open: The actions sheet and the reply bar show words from before an edit.

**Not reached.** No fix has been tried.

**Test.** None yet.

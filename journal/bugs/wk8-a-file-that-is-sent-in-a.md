# A file that is sent in a backlog holds up all later words

Bug: WK8

Found by: the independent test of the web app at `414cbc76`.

Open: A file that is sent in a backlog holds up all later words.

**Not reached.** No fix has been tried.

**Test.** None yet.

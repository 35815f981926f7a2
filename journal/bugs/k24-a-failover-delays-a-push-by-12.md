# A failover delays a push by 12 s

Bug: K24

Found by: the review of the project's own records at `414cbc76`.

Open: A failover delays a push by 12 s, and one that is given up counts as sent.

**Not reached.** No fix has been tried.

**Test.** None yet.

# A captured relay with a cancelled invitation or recovery code can seat its holder in that person's groups

Bug: K1

Found by: the review of the project's own records at `414cbc76`.

Open: A captured relay with a cancelled invitation or recovery code can seat its holder in that person's groups.

**Not reached.** No fix has been tried.

**Test.** None yet.

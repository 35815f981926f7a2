# Ten other goals for speed and size are missed

Bug: K27

Found by: the review of the project's own records at `414cbc76`.

Open: Ten other goals for speed and size are missed.

**Not reached.** No fix has been tried.

**Test.** None yet.

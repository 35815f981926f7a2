# The block list is unsigned

Bug: K13

Found by: the review of the project's own records at `414cbc76`.

Open: The block list is unsigned, so a captured relay or a stolen phone can make a person decline groups.

**Not reached.** No fix has been tried.

**Test.** None yet.

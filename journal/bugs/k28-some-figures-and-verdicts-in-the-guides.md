# Some figures and verdicts in the guides are out of date

Bug: K28

Found by: the review of the project's own records at `414cbc76`.

Open: Some figures and verdicts in the guides are out of date.

**Not reached.** No fix has been tried.

**Test.** None yet.

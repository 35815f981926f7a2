# A captured relay with a revoked clerk's key can seat readers in that clerk's scope

Bug: K2

Found by: the review of the project's own records at `414cbc76`.

Open: A captured relay with a revoked clerk's key can seat readers in that clerk's scope.

**Not reached.** No fix has been tried.

**Test.** None yet.

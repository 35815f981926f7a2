# A device that sends ahead of its backlog can encrypt for a revoked phone, if its relay is captured

Bug: K12

Found by: the review of the project's own records at `414cbc76`.

Open: A device that sends ahead of its backlog can encrypt for a revoked phone, if its relay is captured.

**Not reached.** No fix has been tried.

**Test.** None yet.

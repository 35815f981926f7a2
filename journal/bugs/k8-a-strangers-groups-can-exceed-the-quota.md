# A stranger's groups can exceed the quota on downloads

Bug: K8

Found by: the review of the project's own records at `414cbc76`.

Open: A stranger's groups can exceed the quota on downloads.

**Not reached.** No fix has been tried.

**Test.** None yet.

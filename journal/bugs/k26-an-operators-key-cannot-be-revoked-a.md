# An operator's key cannot be revoked, a captured relay can replay an old removal

Bug: K26

Found by: the review of the project's own records at `414cbc76`.

Open: An operator's key cannot be revoked, a captured relay can replay an old removal, and one member can use all the room for files.

**Not reached.** No fix has been tried.

**Test.** None yet.

# Whoever steals a phone can leave its owner's groups for good before it is revoked

Bug: K14

Found by: the review of the project's own records at `414cbc76`.

Open: Whoever steals a phone can leave its owner's groups for good before it is revoked.

**Not reached.** No fix has been tried.

**Test.** None yet.

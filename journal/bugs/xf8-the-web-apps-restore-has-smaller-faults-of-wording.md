# The web app's restore has smaller faults of wording and order

Bug: XF8

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: The web app's restore has smaller faults of wording and order.

- A muted group is unmuted after recovery and restore. Blocks do survive.
- After "Delete messages here" in a group, a restore leaves that group out, and again advises "restore again once that is settled", which cannot help.
- The result names none of the groups that it left out.

**Fix.** A restore now names each group that it leaves out, with the true reason. A backup still holds no mutes.

**Test.** None yet: it has only the steps above.

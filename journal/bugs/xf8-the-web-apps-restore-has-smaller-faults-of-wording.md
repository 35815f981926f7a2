# A restore had smaller faults of wording and order

Bug: XF8

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- A muted group is unmuted after recovery and restore. Blocks do survive.
- After "Delete messages here" in a group, a restore leaves that group out, and again advises "restore again once that is settled", which cannot help.
- The result names none of the groups that it left out.

**Fix.** A restore names each group that it leaves out, with the true reason. A backup's parcels say whether their conversation is muted. A restored mute is undated, so any choice that she has made since wins.

**Test.** "a restored list reads as the old one did, and exports in local time", in `web/tests/earlier.spec.ts`, on a fast link and a slow one.

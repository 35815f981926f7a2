# A restart told every member in the web app that they were out of the group

Bug: XB7

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Screens: the list, and the old group's header, timeline and details.
- Steps: restart any group.
- Got: two rows with the same name. One reads "You are no longer in this group", and for members it is often the upper one. Its header says "You are not a member", even for the steward who restarted it. Only the footer inside says that it was restarted.
- A restarted direct conversation with a queued message printed "This conversation has ended" three times running.

**Cause.** A seat that goes on in a restarted group ends with the same entry as a removal. A direct conversation also gave way twice.

**Fix.** `Item::is_restart` tells the two apart from the group's state, so what earlier releases stored reads right too. The old group is tagged, and is never listed above its successor.

**Test.** "everybody gets a true account of a restore and a restart", in `web/tests/restarts.spec.ts`, on a fast link and a slow one.

# A restart tells every member in the web app that they are out of the group

Bug: XB7

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: A restart tells every member in the web app that they are out of the group.

- Screens: the list, and the old group's header, timeline and details.
- Steps: restart any group.
- Got: two rows with the same name. One reads "You are no longer in this group", and for members it is often the upper one. Its header says "You are not a member", even for the steward who restarted it. Only the footer inside says that it was restarted.
- A restarted direct conversation with a queued message printed "This conversation has ended" three times running.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.

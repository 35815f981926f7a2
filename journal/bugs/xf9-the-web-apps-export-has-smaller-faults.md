# The web app's export had smaller faults

Bug: XF9

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Reactions, and the notices of who joined or was removed, are left out. The sheet names only deleted and disappearing messages.
- Times are in UTC: 12:20 AM on screen is `08:20:41Z` in the file.
- Every chat's file is `hawser-chat-DATE.txt`, with no group name.

**Fix.** Its times are in the browser's zone, with their offset, and its file is named for the chat. The sheet names all that an export leaves out. Reactions and notices of members are still among that: the command line writes the same text, and programs read it by line.

**Test.** "a restored list reads as the old one did, and exports in local time", in `web/tests/earlier.spec.ts`, on a fast link and a slow one.

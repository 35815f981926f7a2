# The web app's export has smaller faults

Bug: XF9

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: The web app's export has smaller faults too.

- Reactions, and the notices of who joined or was removed, are left out. The sheet names only deleted and disappearing messages.
- Times are in UTC: 12:20 AM on screen is `08:20:41Z` in the file.
- Every chat's file is `hawser-chat-DATE.txt`, with no group name.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.

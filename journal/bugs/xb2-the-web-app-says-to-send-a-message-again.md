# The web app says to send a message again in the restarted group, and offers only Discard

Bug: XB2

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: The web app says to send a message again in the restarted group, and offers only Discard.

- Screen: the old group or direct conversation, after the restart.
- Steps: with the relays down, queue two texts and a file. Restore and restart.
- Expected: a way to do what the notice says.
- Got: each failed message has only Discard. Tapping it opens no actions, so there is no Copy, and the file has no download. The new group shows nothing of them, and search does not find them. A file whose original she no longer has is lost.
- A queued edit or deletion gets the same advice, which cannot be followed, as the message is not in the new group.
- Where to look: `Failed` in web/src/chat/Rows.tsx hides "Send again" unless she may post in the old group.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.

# The web app said to send a message again in the restarted group, and offered only Discard

Bug: XB2

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Screen: the old group or direct conversation, after the restart.
- Steps: with the relays down, queue two texts and a file. Restore and restart.
- Expected: a way to do what the notice says.
- Got: each failed message has only Discard. Tapping it opens no actions, so there is no Copy, and the file has no download. The new group shows nothing of them, and search does not find them. A file whose original she no longer has is lost.
- A queued edit or deletion gets the same advice, which cannot be followed, as the message is not in the new group.
- Where to look: `Failed` in web/src/chat/Rows.tsx hides "Send again" unless she may post in the old group.

**Fix.** The fix of [XT3](xt3-failed-words-could-only-be-discarded.md) sends a failed message again where its conversation goes on. The timeline now gives that advice only for a message, and not for an edit, a deletion or a reaction.
Words that cannot be sent again anywhere can be copied, and such a file can be saved.

**Test.** "everybody gets a true account of a restore and a restart", in `web/tests/restarts.spec.ts`, on a fast link and a slow one.

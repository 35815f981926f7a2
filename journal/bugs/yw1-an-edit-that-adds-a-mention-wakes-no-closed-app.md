# An edit that adds a mention wakes no closed app

Bug: YW1

Found by: the review of what the guides admitted at `598afa08`.

Open: An edit that adds a mention wakes no closed app.

**How it shows.** The person sees the mention, with its badge, only when she next opens the app.

**Cause.** A Post tells the relays whom to wake, and the device works that out from the payload alone. An edit has only the new words, so it cannot tell a new mention from one that was there.

**Tried,** in [a patch](../tried/an-edit-with-a-mention-alerts.patch): an edit with a mention alerted as a message does. The test below then passed. But a muted phone rang again for a corrected typo, and a member whom the edit did not name was woken too, so it was undone.

**What it would take.** The relays take mentions only from a message that alerts everybody, and a push names the edit's record, to which no app can go. So it needs a field in the edit, and a new kind of alert.

The same review noted that a closed app hears nothing if its push service drops its subscription in silence. The push is the only way to a closed app, so that cannot be fixed. The app renews the subscription whenever it is opened.

**Test.** `an_edit_that_adds_a_mention_wakes_that_person`, expected to fail.

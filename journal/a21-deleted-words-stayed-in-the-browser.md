# Deleted words stayed in the browser

Bug: A21

Open: An invitation that is opened as a link stays in the browser's history, where it is good until it is used or expires; pasting or scanning it in the app avoids that.

**How it showed.** A deleted message could be read from Chromium's profile if it had been typed or notified there, and stayed in open search results. An invitation's link
was in the profile's history. A disappearing message that could not be sent never disappeared.

**Cause.** Chromium saves a tab's form fields, and every notification, in the clear. A search was run only once.

**Fix.** Every field of text has `autocomplete="off"`, which keeps it out of the tab's saved state. A notification names no group, sender or words. The core counts
erasures, and at each the page searches again, and closes a reply or a message's actions if that message has gone. A notice of failure loses its words when they would have disappeared.

The invitation is not fixed. A browser records an address before any script runs, and no page can remove it. Only giving up links would prevent it.

**Cost.** A notification says only that there is a message, or a mention.

**Tests.** `a_disappearing_message_that_was_not_sent_leaves_only_its_failure`, and all of `web/tests/traces.spec.ts`. "a profile does not hold an invitation that was opened and not used" is expected to fail. The test of a notified message now waits for
`showNotification` to return, and no longer polls `getNotifications`. The test of mutes in
`web/tests/talking.spec.ts` expected words in notifications, and now expects the two fixed texts, which still tell a mention from a muted message.

Checked independently: the test of a notified message fails if a notification holds the words. The test of mutes still fails if the muted message is notified, the longer wait for search results
is as strict, and the invitation's test fails at its last assertion every time.

# Deleted words stayed in the browser

Bug: A21

Found by: the independent review of `48cb672` (the web app).

**How it showed.** A deleted message could be read from Chromium's profile if it had been typed or notified there, and stayed in open search results. An invitation's link
was in the profile's history. A disappearing message that could not be sent never disappeared.

**Cause.** Chromium saves a tab's form fields, and every notification, in the clear. A search was run only once.

**Fix.** Every field of text has `autocomplete="off"`, which keeps it out of the tab's saved state. A notification names no group, sender or words. The core counts
erasures, and at each the page searches again, and closes a reply or a message's actions if that message has gone. A notice of failure loses its words when they would have disappeared.

A link cannot be kept out of the profile. Chromium 156 wrote it to `History` whether the page called `replaceState` or `location.replace`, whether the host answered 200, 404 or 410, and whether the
secret was in the fragment, a fragment directive or the address's password. So a link is now worth nothing by itself: its secrets are encrypted under a passcode of 80 bits, which is typed and is never part of an address.
Spending the invitation as soon as it is opened was rejected. That fails offline, and a mail scanner that runs scripts would become the person's first device.

**Cost.** A notification says only that there is a message, or a mention. Whoever joins by a link or its QR code must also type or paste 20 digits, and links have a new format.

**Tests.** `a_disappearing_message_that_was_not_sent_leaves_only_its_failure`, and all of `web/tests/traces.spec.ts`. "a profile does not hold an invitation that was opened and not used" used to demand that the link was not in the profile,
which no page can achieve. It now demands that the passcode is not there although it was typed, and that the link without it enrols nobody. See also `a_locked_invitation_holds_neither_secret_and_opens_only_with_its_passcode`. The test of a notified message now waits for
`showNotification` to return, and no longer polls `getNotifications`. The test of mutes in
`web/tests/talking.spec.ts` expected words in notifications, and now expects the two fixed texts, which still tell a mention from a muted message.

Checked independently: the test of a notified message fails if a notification holds the words. The test of mutes still fails if the muted message is notified, and the longer wait for search results
is as strict.

The test of the link was checked independently too. It fails if the link's secrets are not encrypted. It no longer asks that the link be absent, but it asks what that was for: that the profile enrols nobody.

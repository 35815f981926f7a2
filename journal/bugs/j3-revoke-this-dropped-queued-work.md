# A device's revocation of itself dropped its queued removals and messages

Bug: J3, G14, WK6

Found by: the independent tests of the record, of membership and of the web app at `414cbc76`.

**How it showed.** Offline, `remove` and `send` exited with 4. The next command was `devices revoke-this`, which exited with 0. The person who was to be removed read on, the message never went, and nothing said so. Erasing a browser's device did the same.

**Cause.** The revocation was sent on connecting, ahead of everything else. By the order of ids it could also overtake the revocation of a lost phone. And a rejection ended no queued work, so there was no failure to report.

**Fix.** In the core, [a device's own revocation goes last](../decisions/changing-phones.md). A device that learns that it has ended, by whoever's doing, ends its unsent changes as refused, and the rest of its queue as unknown. The web app shows those before it erases itself.

**Cost.** The revocation waits for queued work, also while the relays' disks are full. A relay that falsely calls a device revoked can make its queued work fail, though not in silence.

**Test.** `a_device_revokes_itself_only_after_its_queued_removal_and_message`, `a_device_revokes_itself_only_after_the_lost_one` and `what_was_queued_on_a_device_that_another_revokes_is_reported_as_failed`.
`a_group_is_inspected_and_a_revoked_device_is_put_out_of_it` expected a revoked device's message to stay queued, which is this bug, and now expects an empty queue.

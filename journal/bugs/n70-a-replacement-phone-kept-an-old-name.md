# A replacement phone kept a group's old name

Bug: N70

Found by: an independent attack on the fix of A25.

**How it showed.** A group was renamed just as a new phone was added, whose owner had once revoked another. The phone kept the name from its Welcome.

**Cause.** Members repeat a name that has crossed a Welcome. Since the fix for [A25](a25-a-captured-relay-can-revive-a-revoked-phone.md), they write nothing to such a phone until they have looked its owner up,
and they looked only once something was queued. The repeat is not queued while messages are held, so each waited for the other.

**Fix.** A repeat that is due counts as something to send.

**Cost.** One Lookup, which the next message would have made.

**Test.** `a_replacement_phone_is_told_a_name_that_crossed_its_welcome`.

**Checked independently,** by reading. All else that waits for a Lookup also asks for it: a message, and an answer to a request for keys. The request itself and the news of a revocation are not held. No fault was found.

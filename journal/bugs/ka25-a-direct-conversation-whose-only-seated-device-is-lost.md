# A direct conversation whose only seated device is lost waits until that is revoked

Bug: KA25

Found by: the review of the journal at `598afa08`.

Open: A direct conversation whose only seated device is lost waits until that is revoked.

**How it shows.** Ana's phone begins a conversation with Bo, and is lost before it has added him. His messages, and her laptop's, wait until that phone is revoked or expires.

**Why it stays.** A lost phone looks like one that is switched off, which has the only keys and her first message. Beginning another generation meanwhile would fail that message whenever she is merely slow to connect. Nothing is lost by waiting, and the warning now says to revoke a device that is lost.

**Tried,** in [a patch](../tried/an-abandoned-conversation-ends.patch): the relays took a conversation for ended once its founder had added nobody for three days. The test below then passed. But when Ana was only away for a week, Bo's waiting message never reached her. It was undone.

**Test.** `a_founder_that_is_lost_and_never_revoked_locks_nobody_out`, expected to fail.

# History that is shared late goes with its sender

Bug: EH2

Found by: [trying to break earlier history](../runs/trying-to-break-earlier-history.md).

**How it showed.** History shared with a device over a week old is dropped if the sender is revoked before it is fetched.

**How it shows.** `devices share` to a device that enrolled over seven days ago, and then `devices revoke-this` before that device has connected. It says that some earlier messages did not reach it.
`devices share` and the web app warn against this. The revoked device can still be read and exported until it is erased.

**Cause.** Parcels carry no proof of who wrote their messages, so a thief could make some up. A device that is no longer new therefore takes none from a revoked one, and a thief can revoke a phone just as its owner can.

**Fix.** A device gives a receipt once it has taken in all that it was sent. Until one that is over a week old has, the sender refuses to revoke itself, and says what to do. Another device can still revoke it at once, and the taker then reports the loss. See [the decision](../decisions/an-order-is-a-debt.md).

**Test.** `history_that_is_shared_late_outlasts_its_senders_revocation_of_itself`.

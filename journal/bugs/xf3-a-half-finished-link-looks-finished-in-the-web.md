# A half-finished link looks finished in the web app, and revoking the old phone makes the loss final

Bug: XF3

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

**How it showed.** A half-finished link looks finished in the web app, and revoking the old phone makes the loss final.

Screen: You and your devices, on the new phone.

Steps:
1. With 40,000 messages in a group, link a second phone.
2. Close the app on the old one 1.5 s after "Your new device is linked". Only the old phone says to keep it open.
3. On the new phone, open Devices and revoke the old one.

Expected: the new phone says that earlier messages are still to come, and warns before the revoke.
Got: it has 15,764 of 40,000. It shows no banner, the old device reads "In all of this device's groups", and the Revoke sheet says nothing of history. "Some earlier messages did not reach your new device" never appears on either phone. The revoked phone still has them all, but no longer offers "Back up your messages", so it cannot hand them over.
Cause: "Fetching earlier messages" shows only for parcels that are already at the relays. The new phone is never told that more is owed. This is not EH2, as the device was new.

**Fix.** The old phone says that history is owed before its first parcel, and that it is paid after the last. In between, the new one shows that it is fetching, and warns before it revokes a device. If the old one is revoked all the same, the new one reports a loss, and the old one can still make a backup. See [the decision](../decisions/an-order-is-a-debt.md).

**Test.** `a_new_phone_knows_that_more_is_owed_and_what_a_revocation_has_cost`, and `web/tests/earlier.spec.ts`.

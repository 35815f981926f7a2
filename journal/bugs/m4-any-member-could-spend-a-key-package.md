# Any member could spend a newcomer's key package

Bug: M4

Found by: the independent review of `48cb672` (devices).

**How it showed.** A newcomer was added while it was offline. Another member, which had no rights in that group, took the key package from the
commit and added the newcomer with it to groups of her own. The newcomer opened one of those Welcomes first, could not open the honest one,
and lost everything that had been sent meanwhile.

**Cause.** The device erased a one-time package's secret at the first Welcome, and nothing ties a package to the group that it was claimed for.

**Fix.** A Welcome now shows only that the package has been claimed. An honest claimer [uses a package within an hour](m11-a-claimed-key-package-outlived-its-secret.md),
so the honest Welcome is in some log at most two hours after any other. It need not be the older one, because the holder of a turn sees
other members' additions before they are committed. After those two hours the device sends Offers with an id, and the relay marks the end of its answer
with Offered. If nothing was held back and no seat is left to enter, no Welcome can need the secret, and it is erased. Otherwise the
device checks again later, and at the latest erases the secret at the first restocking after such a Welcome has expired. A leaf from a package that
has been used before is replaced as soon as a last resort's is.

At first that check also erased a package that had merely expired, at its last moment and with no margin. A simulated run showed a commit that was dated in time
and arrived later, whose Welcome then would not open. An unused package now goes only at a restocking, once such a Welcome would have expired.
`a_package_that_is_used_just_before_it_expires_keeps_its_secret_until_the_seat_is_offered` shows it.

Keeping every secret for its whole lifetime would have been simpler, but would have cost every addition its forward secrecy for three months.

**Cost.** Forward secrecy begins later. A device that is stolen while it still holds the secret opens the epochs from its addition until it replaced
its key. That is usually for two hours, or until it next connects. A stranger who leaves a request unopened on the device can stretch it to the retention period
and one restocking, which is 50 days. The protocol gains `Offers.id` and the notice Offered, and a device sends one more request after an addition.

**Tests.** `a_member_cannot_spend_the_key_package_by_which_a_newcomer_was_added`, `a_used_secret_lasts_while_a_request_is_unopened_and_no_longer` and
`a_member_that_is_handed_a_key_package_cannot_spend_it_before_the_honest_welcome_is_made`.

`a_reseat_by_a_package_whose_secret_is_gone_is_no_ground_for_another` now lets a day pass first, so that the secret really is gone. Its assertions are unchanged.
That was checked independently: the test still demands the gap, which shows that the Welcome did not open.

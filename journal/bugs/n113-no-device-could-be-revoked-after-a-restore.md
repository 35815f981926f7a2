# `hawser devices` found no device in a list that lacked a revocation

Bug: N113

Found by: an independent attack on the fix of N88.

**How it showed.** The relays were restored from before Ana revoked a phone. Her next command was to revoke another. It said that this was not one of her devices, and exited with 2.

**Cause.** As in [N88](n88-an-impostor-could-not-be-revoked.md), the command took her devices from a lookup. That leaves out the whole of a list in which a device that is known to be revoked is valid.

**Fix.** If the lookup gives no device, `hawser devices` and `devices revoke` take those of the device's own list.

**Cost.** None.

**Test.** `the_owner_can_revoke_a_phone_when_a_restore_has_lost_the_revocation_of_another`, on a real relay.

**Attacked independently.** By reading, nothing was found. The own list is checked entry by entry, and the command revokes only a device that its user names.

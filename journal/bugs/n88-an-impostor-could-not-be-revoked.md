# `hawser devices` could neither list nor revoke an impostor

Bug: N88

Found by: not recorded.

**How it showed.** The relays were restored from before the operator's revocation of a stolen phone, and the thief linked a new one before that was repeated. Ana was told to run `hawser devices revoke` if the new phone was not hers.
That command said that it was not one of her devices, and exited with 2.

**Cause.** The command took her devices from a lookup, which since [A25](a25-a-captured-relay-can-revive-a-revoked-phone.md) leaves out impostors. Since [N61](n61-a-relay-had-an-honest-phone-evicted.md), such a one is not revoked unasked.

**Fix.** `hawser devices` and `devices revoke` also take the impostors in the device's own list. `devices share` still does not.

**Cost.** None.

**Test.** `the_owner_can_revoke_a_phone_that_the_thief_linked_after_a_restore`, on a real relay.

**Attacked independently.** The command still failed for a list that a lookup leaves out whole, which is [N113](n113-no-device-could-be-revoked-after-a-restore.md).

# A phone repeated the wrong revocations

Bug: N86

Found by: an attack on the fix of N61; by whom is not recorded.

**How it showed.** It was found by attacking the fix for [N61](n61-a-relay-had-an-honest-phone-evicted.md), in three ways.

- A relay alone told Ana's phone that her tablet had expired, in an entry dated years ahead, and then showed the true list. The phone revoked the tablet.
- A stolen phone, already revoked, revoked the tablet in a captured relay's fork of the list. Ana's phone did not believe that. But once the true list was back, it revoked the tablet itself.
- Honest relays were restored from before the stolen phone's enrolment. It enrolled again with the same link, and Ana's phone, which had revoked it, let it be.

**Cause.** When its list was rewritten, a device revoked whatever had ended in the previous list and was valid in the new one. That took in endings which it had no reason to believe, and missed a device that the new list gained later.

**Fix.** Whenever its list changes, a device revokes each valid device that it remembers as revoked. It remembers neither an expiry nor what a dead credential has signed.

**Cost.** None. A device whose term is really over expires again by the log's time.

**Tests.** `a_relay_alone_cannot_have_an_honest_phone_revoked_by_saying_that_it_has_expired`, `the_owner_does_not_repeat_a_revocation_that_the_thief_has_made` and
`a_revoked_phone_that_enrols_again_after_a_restore_of_the_relays_is_revoked_again`.

**Attacked independently.** By reading, a relay alone cannot plant the memory of a revocation, which needs the signature of the authority or of one of the account's devices. With a dead credential whose end this device has not seen revoked, it can, as `SECURITY.md` says. The fix let a lying relay have a revocation repeated without pause, which is part of [N112](n112-a-relay-could-still-end-a-revocation.md).

# A relay alone could have an honest phone removed and revoked

Bug: N61

Found by: an independent attack on the fix of A25.

Open: After a phone is revoked, a captured relay can make others distrust a phone that it had honestly linked, or with the revoked phone's keys any phone of that person; they do not add it, and hold their messages until it is removed, so its owner must enrol it afresh.

**How it showed.** Ana's first phone linked a second, and the operator later revoked the first. The relay showed that revocation in a list from which it had cut the second phone, and then showed the true list.
An admin's device removed the second phone from its group, and Ana's tablet revoked it. No thief took part, and no user was asked.

**Cause.** The fix for [A25](a25-a-captured-relay-can-revive-a-revoked-phone.md) takes a device for an impostor if its sponsor was revoked in a list that lacked it. The authority signs no head of the list, so
that a device was missing is then only the relay's word.

**Fix.** An impostor is removed or revoked only on evidence that a relay cannot make. Either its invitation was another device's, or its sponsor was revoked by a device, which signed a head that lacks it.
The same goes for the devices that it has linked. Any other is still not added and not written to, and raises the same alarm.

**Cost.** If the operator revoked the stolen phone, a member now has to remove the thief's new one by hand, or its owner has to revoke it. Messages wait until then.

**What cannot be fixed.** The device is shown exactly the same two lists if the first is true, and a thief has linked the second phone in a fork. To believe the later list would bring A25 back.
A head in the authority's order would narrow this, but the operator too has the list only from a relay.

For the same reason, a relay can still have a phone evicted if the device that revoked its sponsor had never been shown it. That is what the revoker signed, and a relay that was captured earlier could have
put the enrolment after the revocation.

**Tests.** `a_relay_alone_cannot_have_an_honest_phone_removed` and `a_relay_alone_cannot_have_an_honest_phone_revoked`. `a_relay_alone_cannot_have_an_honest_phone_refused_for_good` is expected to fail.

**Attacked independently.** The fix held against cut lists. But a device still revoked an honest phone [on a relay's word that it had expired](n86-a-phone-repeated-the-wrong-revocations.md), and the command line [could not revoke](n88-an-impostor-could-not-be-revoked.md) an impostor by hand. Both are fixed.

One more way is open. A revocation that the revoked phone signs is not believed in a list, but it is in a group's log, and for good. To disbelieve it there would gain nothing, as the thief can have a new phone sign it, which a member cannot tell from the owner's without a list.
It would also let a thief who strikes first have the owner's true revocation disbelieved, and so read on. To refuse both phones is the safe side. `a_revocation_that_the_thief_has_put_in_a_groups_log_is_not_believed_for_good` is expected to fail.

**A narrowing that was undone.** When devices began to remember [lists that have no revocation](a25-a-captured-relay-can-revive-a-revoked-phone.md), one that had seen the honest phone in such a list went on trusting it after the cut list.
But it also went on trusting a thief's phone that it had first seen in a fork, as the two cases look the same. So that was undone, and with it its test and a change to the scene of the first three tests above, which is again as it was.
Checked independently: with this bug's fix reverted, the first two tests fail in either scene.

The undoing was checked independently too. The deleted test asserted only the narrowing, and what it showed is again part of this open bug. Every test in `forks.rs` from before the narrowing is as it was, line for line.

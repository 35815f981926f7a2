# A relay alone could have an honest phone removed and revoked

Bug: N61

Found by: an independent attack on the fix of A25.

Open: With a revoked phone's or clerk's key, a captured relay can put a false revocation in a group's log; the phone is removed there, and those who read it may refuse it until its owner enrols it afresh.

**How it showed.** Ana's first phone linked a second, and the operator later revoked the first. The relay showed that revocation in a list from which it had cut the second phone, and then showed the true list.
An admin's device removed the second phone from its group, and Ana's tablet revoked it. No thief took part, and no user was asked.

**Cause.** The fix for [A25](a25-a-captured-relay-can-revive-a-revoked-phone.md) takes a device for an impostor if its sponsor was revoked in a list that lacked it. The authority signs no head of the list, so
that a device was missing is then only the relay's word.

**Fix.** An impostor is removed or revoked only on evidence that a relay cannot make. Either its invitation was another device's, or its sponsor was revoked by a device, which signed a head that lacks it.
The same goes for the devices that it has linked. Any other is still not added and not written to, and raises the same alarm.

**Cost.** If the operator revoked the stolen phone, a member now has to remove the thief's new one by hand, or its owner has to revoke it. Messages wait until then.

**Second fix.** [A majority of the nodes attests each list](../decisions/a-majority-attests-device-lists.md), so a cut list is not taken. A device remembers a revocation in its own list only once it has had that list attested too.
And it forgets a revocation that no list has shown, if an attested list has the phone as valid and the revoker is known to be revoked. That costs one Lookup by each of a person's devices after each revocation.

A relay can still have a phone evicted if the device that revoked its sponsor had never been shown it. That is what the revoker signed, and a relay that was captured earlier could have
put the enrolment after the revocation.

**Tests.** `a_relay_alone_cannot_have_an_honest_phone_removed` and `a_relay_alone_cannot_have_an_honest_phone_revoked`. `a_relay_alone_cannot_have_an_honest_phone_refused_for_good` and
`a_revocation_that_the_thief_has_put_in_a_groups_log_is_not_believed_for_good` needed the second fix.

**Attacked independently.** The fix held against cut lists. But a device still revoked an honest phone [on a relay's word that it had expired](n86-a-phone-repeated-the-wrong-revocations.md), and the command line [could not revoke](n88-an-impostor-could-not-be-revoked.md) an impostor by hand. Both are fixed.

**Proof.** One way is open: the thief links a phone in his fork, and that one signs the revocation. A member then holds a revocation of phone X by phone Y, and an attested list in which X is valid and Y is absent.
It holds the same if Y is Ana's new phone, X is stolen, and a restore of the relays has lost Y's enrolment and its revocation. To forget the revocation in the first case is to write to the thief in the second, which takes no captured relay.
So X stays refused. A clerk's revocation is the same, as the clerk may have been revoked after it signed. Nor can members have a revocation attested before they remove the phone, without making every removal of a stolen phone wait
for all shards and a majority's signatures. `a_revocation_by_a_phone_that_the_thief_has_linked_is_not_believed_for_good` is expected to fail.
This covers what a device can decide unaided. A statement by the authority that clears X would work, and was not built: it asks as much of the operator as a new invitation does.

**A narrowing that was undone.** When devices began to remember [lists that have no revocation](a25-a-captured-relay-can-revive-a-revoked-phone.md), one that had seen the honest phone in such a list went on trusting it after the cut list.
But it also went on trusting a thief's phone that it had first seen in a fork, as the two cases look the same. So that was undone, and with it its test and a change to the scene of the first three tests above, which is again as it was.
Checked independently: with this bug's fix reverted, the first two tests fail in either scene.

The undoing was checked independently too. The deleted test asserted only the narrowing, and what it showed is again part of this open bug. Every test in `forks.rs` from before the narrowing is as it was, line for line.

**Tried.** [A review](../runs/changed-checks-and-new-proofs-were-reviewed.md) noted that this proof's second run needs a restore, and that nodes could attest that there has been none. We built the device's half, taking every attestation to say so:
forget a revocation if the attested list has the phone as valid, lacks the revoker, and has a revoked phone. This bug's test then passed. But `a_revocation_by_a_phone_that_a_captured_relay_has_hidden_is_believed` failed, as a stolen phone was added,
and in that test no honest node is ever restored. So the rule was undone, and the nodes' half was not built.

**Proof, for a device that may ask the nodes anything.** An account has phones S and X. Through the captured relay, which tells no other node, S links Y and Y revokes X. Through an honest relay, X revokes S.
Either S is stolen, which is this bug, or X is, and its thief has struck back. Every node and every member gets the same bytes in both runs. So a member that takes X back in the first writes to the thief in the second, after it has seen him revoked.
Only someone who knows who holds which phone can decide, as the operator does with a new invitation.

**Checked independently.** It shows that nobody can tell who the thief is, and not that no fix exists. The false revocation was never acknowledged, and a majority attests the phone, so taking it back would break nothing in the brief. The case of a restore is real, and its remedy was not built.

**Tried,** in [a patch](../tried/forget-an-unfounded-revocation.patch) on `8c198bde`. A device forgot a revocation if a majority then attested the phone as valid, nothing showed that its signer had a say in the account, and the nodes signed that no restore could have lost it. The expected failure passed.
But nodes do not always know of a restore, so on honest relays a revoked phone read a new message ([GE5](ge5-a-member-forgot-a-true-revocation.md)). A captured relay could also have a true revocation forgotten. It was undone.

**Proof that any fix needs a person.** A member holds a revocation of X by Y, and a majority's list in which X is valid and Y is absent. Two runs give it just that, and give every honest node the same log.

1. Y is the thief's, in a fork that one captured relay keeps. X is honest. This is the bug.
2. Y is Ana's new phone, and X is stolen. One captured relay has told Y that its enrolment and its revocation are saved, has passed neither on, and has shown the member the revocation.

A rule that takes X back in the first run writes to the thief in the second, after the member has seen him revoked. `a_revocation_by_a_phone_that_a_captured_relay_has_hidden_is_believed` forbids that, and both attempts failed on it or on GE5.
No restore is needed, so no record of restores helps, and nor does the number of nodes. The runs differ only in who holds which phone, so somebody who knows that must speak.
The operator can today, by a new invitation, after which X's groups follow its owner. A statement that clears X would save that enrolment, and would leave X shut out until she made it.

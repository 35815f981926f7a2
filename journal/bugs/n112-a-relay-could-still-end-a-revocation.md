# A lying relay could still be rid of a queued revocation

Bug: N112

Found by: an independent attack on the fixes of N86 and N87.

**How it showed.** It was found by attacking the fixes for [N87](n87-a-refused-revocation-was-dropped.md) and [N86](n86-a-phone-repeated-the-wrong-revocations.md). Ana queued the revocation of a stolen phone, and the app was closed.

- The relay showed her a list in which that phone had expired, or from which it was cut, and then refused the revocation. The stolen phone read her next message.
- The relay confirmed the revocation without making it. She encrypted nothing to the stolen phone, but never asked an honest relay to revoke it.
- If she had seen the revocation in a list, and a relay showed an older list and confirmed each repeat, her phone made 1,500 requests a minute.

**Cause.** Whether a revocation still stood went by the device's own list, and the relay can end or cut any device in that.

**Fix.** A refusal is "not now" if the list has the target at all. If it does not, the revocation fails, since relays that were restored from before the enrolment do refuse it.
But the device then remembers the target as revoked, if its id could be of the same account. It encrypts nothing to it, and revokes it whenever the list shows it as valid. It does the same for one that was confirmed without evidence.
It repeats no revocation that has been confirmed on the same connection.

**Cost.** A program that asks to revoke another person's device is refused, as before. If the two accounts share a partition, which one pair in 65,536 does, its device also refuses to add that person.

**Tests.** The four in `requests::revocations`, of which the first two are `a_relay_cannot_end_a_queued_revocation_by_saying_that_the_phone_has_expired` and `a_relay_cannot_end_a_queued_revocation_by_cutting_the_phone_from_the_list`.

**Attacked independently.** The fix was incomplete. The device took a revocation for one that it had asked for only while it had no evidence of it. So a relay could pretend to make it, and show evidence to another member, who told the group.
The device then never asked an honest relay, and the stolen phone stayed valid in the list. It now remembers that it has asked, whatever evidence comes, which changed the store's format to 21.
The test is `a_pretended_revocation_is_made_at_the_next_relay_although_another_member_has_told_of_it`. By reading, that memory is still among the latest 1,024 revocations that a device keeps, as SECURITY.md says.

A second check saw that test fail without the second fix. By reading, only an answer ends a queued revocation, and each answer is remembered whether evidence comes before it or after.

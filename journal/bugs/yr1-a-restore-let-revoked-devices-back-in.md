# A restore let revoked devices back in

Bug: YR1

Found by: the review of what the guides admitted at `598afa08`.

**How it showed.** A phone is revoked, or a person off-boarded, after the backup. After the restore it connects again, until the operator, who has no list, repeats the order.

**Cause.** Only the owner's other devices revoked it again. The members of its groups held the signed evidence, and kept it to themselves.

**Fix.** They give it back as they connect. See [the decision](../decisions/devices-give-revocations-back.md).

**Test.** `a_member_who_had_read_them_ends_a_revoked_phone_and_an_off_boarded_person_again`.

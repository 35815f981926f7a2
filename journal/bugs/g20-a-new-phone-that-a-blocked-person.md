# A new phone that a blocked person seats late leaves its owner's own group

Bug: G20

Found by: the independent test of membership at `414cbc76`.

**How it showed.** Ben recovered. On day 32 Eve, whom he had blocked, was the first member to connect, and seated his phone. It left the group, and she became its admin.

**Cause.** A device counted as a replacement only for 30 days, and after that whoever seated it was taken for its adder.

**Fix.** The limit does not apply to a person's only device. Seating a device in an older place is never [proof](../decisions/answers-belong-to-the-person.md) enough to leave it.

**Test.** `a_new_phone_that_is_seated_after_a_month_keeps_its_owners_groups`.

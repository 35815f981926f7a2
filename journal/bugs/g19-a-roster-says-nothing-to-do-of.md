# A roster said "nothing to do" of people who could never get in

Bug: G19, F13

Found by: the independent test of membership at `414cbc76`.

It did so for a device that was too old to be seated by itself, and for people whose invitations had all expired or been cancelled.

**Cause.** A place on the roll passed for membership, and an account for a way in. An invitation was replaced only if every earlier one had expired too.

**Fix.** A person whose place is vacant while she has a valid device is added. The last invitation decides whether to make another. Anybody else who has neither a device nor an open invitation is a problem of her row.

**Test.** `a_row_is_done_only_if_its_person_is_in_or_can_get_in`.

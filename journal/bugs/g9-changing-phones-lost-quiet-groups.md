# Revoking the old phone from itself cost its owner every quiet group

Bug: G9

Found by: the independent test of membership at `414cbc76`.

**How it showed.** Ana enrolled a new phone, and ran `devices revoke-this` on the old one before any other member had been online. She was off the roll, and another member was the admin.

**Cause.** A place ends when its last leaf revokes itself, and nothing made sure that the new phone had been seated first.

**Fix.** The old phone [first adds each device that is due](../decisions/changing-phones.md). While it would still end a place of a person who has another device, it does not revoke itself, and names the groups.

**Cost.** A device whose owner has another must read its backlogs before it revokes itself. `devices revoke-this` can now exit with 3.

**Test.** `an_old_phone_seats_the_new_one_before_it_revokes_itself` and `a_device_does_not_revoke_itself_while_that_would_cost_its_owners_other_device_a_group`.

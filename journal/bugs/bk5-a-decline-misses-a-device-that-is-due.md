# A decline missed a device that was being seated

Bug: BK5

Found by: [the independent test of blocks](../runs/trying-to-break-blocks.md), twice.

**Symptom.** A device that was seated while its owner declined a request kept that request.

**Cause.** The decline's Removal named her devices, and so only the seats that they had in the last epoch that the decliner knew.

**Fix.** It names her account too, which a Removal may now do if it takes its asker out. The relay adds her later devices as Siblings, as it does when somebody else removes her.

**A wrong guess.** We had feared that this could end a contact's later addition. It cannot: a Removal is void unless its asker's seat dates from its epoch, so the place is the one that she declined.

Nor does a stolen phone gain anything, as it could always remove her other devices by name.

**Tests.** `a_decline_covers_a_device_that_was_seated_after_the_last_epoch_that_it_knew` fails without the fix. `a_queued_decline_does_not_end_a_later_addition` still holds. `audit/bugs/carrying/bk5_a_decline_misses_a_device_that_is_due.py` has the first case on real relays, with `leave` too.

# A name that a group had only while the device was away was not noted

Bug: SP7

Found by: the independent test of the fix for [UW7](uw7-a-roster-made-a-twin-of-a-group-that-was-made-by-hand.md).

**How it showed.** A group was renamed twice while the clerk's device was offline. Her roster then made a twin under the name between, with a removed person in it.

**Cause.** The device noted the group's name as it stood after a whole batch of records, and told no sibling.

**Fix.** It notes each renaming's own name. After a renaming it also sends all the names to her other devices, which may have missed the one before.

**Test.** `nor_under_a_name_that_the_group_had_only_while_the_device_was_away`.

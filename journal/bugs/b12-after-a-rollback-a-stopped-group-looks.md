# After a rollback a stopped group looked healthy, and a removed device was not warned

Bug: B12

Found by: the independent test of upgrades at `414cbc76`.

**Cause.** A rollback was no kind of `Trouble`. A removed device forgot the stamp of its last record, and relays judged only the stamps of groups that are followed.

**Fix.** It is `Trouble::RolledBack`, which `groups`, `show`, `send` and the apps tell of. A removed device keeps its stamp and greets with it, and the relay judges that too. A removal that an earlier release read has no stamp.

**Test.** `a_group_that_has_been_rolled_back_is_in_trouble_and_can_be_left` and `a_device_whose_removal_was_lost_says_so_and_a_group_that_was_lost_can_be_left`.

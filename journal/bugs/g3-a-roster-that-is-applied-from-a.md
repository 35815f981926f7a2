# A roster on another of the clerk's devices made every group again

Bug: G3

Found by: the independent test of membership at `414cbc76`.

The same file was applied from a new phone, a linked laptop or an old backup. Every worker then had two groups of each name.

**Cause.** The plan went by the groups that this device is in, and not by the account's.

**Fix.** A Lookup can ask for the groups that the asker's account administers. While the device lacks one of them, or its name, a roster makes no group, and the row says why. `hawser create` still does.

**Cost.** Optional fields in the protocol, and a round trip for each of the account's devices and each 128 of its groups. An older relay lists nothing, and so does not protect.

**Wrong guess.** One answer for all groups cost the node 8,646 steps, where a Lookup may take 600.

**Not chosen.** Keeping the ids beside the invitations: a new phone does not have that file.

**Tests.** `a_roster_makes_no_group_that_another_of_the_clerks_devices_has` and `the_groups_that_a_person_administers_are_listed_in_pages_and_only_to_her`.

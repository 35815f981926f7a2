# A roster on another of the clerk's devices made every group again

Bug: G3

Found by: the independent test of membership at `414cbc76`.

The same file was applied from a new phone, a linked laptop or an old backup. Every worker then had two groups of each name.

**Cause.** The plan went by the groups that this device is in, and not by the account's.

**Fix.** A Lookup can ask for the groups that the asker's account administers. While the device lacks one of them, or its name, a roster makes no group, and the row says why. `hawser create` still does.

**Cost.** Two optional fields in the protocol. An older relay lists nothing, and so does not protect.

**Not chosen.** Keeping the ids beside the invitations: a new phone does not have that file.

**Test.** `a_roster_makes_no_group_that_another_of_the_clerks_devices_has`.

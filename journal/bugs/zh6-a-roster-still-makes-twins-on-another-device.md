# A roster made twins on another device

Bug: ZH6

Found by: the independent test of the fixes to clocks and restarts.

Open: A roster can make a twin of a group that was renamed, or that its clerk is out of, on a phone that replaced her lost one with no backup. So can any, if the renaming came before this release.

**How it showed.** As XW1, but the second run was on a device that had run no roster.

**Cause.** Each device remembered only the names that its own rosters had used, and the groups that it had itself been in.

**Fix.** Those [names](../../crates/chat/src/siblings/used_names.rs) now go to her other devices, as mutes do, and into backups. A roster first hears what those have sent. Each device also [notes the names](uw7-a-roster-made-a-twin-of-a-group-that-was-made-by-hand.md) of the groups that its user administers.

**Cost.** About 9 bytes a name, in the store, in a backup, and in one message for each device that she links. A backup has a new kind of parcel, within version 2.

**Rejected.** A group's id could hold a keyed hash of its first name. The only secret that linked devices share is their invitation's, so whoever made that could guess names from ids.

**What is left** cannot be decided by that phone alone. Take a run in which the lost phone made "quay" and it became "quay 4", and one in which it made "quay 4", whose topic then changed. The file names "quay", which the second run must make and the first must not.
A group keeps only a salted digest of its present name, and the relays may learn no name. So the new phone is given the same in both, and a group that she is out of gives it nothing. Under an earlier release, her own store kept no first name either.
Two ways remain, and neither was tried: such a phone could ask the group's other admins, whose devices note its names, or refuse every new name until `create` has made it.

**Tests.** `a_roster_makes_no_twin_on_a_clerks_other_or_next_or_restored_device`. In `audit/bugs/restores/zh6_a_roster_still_makes_twins.py`, the cases that first showed it hold, and those of a replacement are expected to fail.

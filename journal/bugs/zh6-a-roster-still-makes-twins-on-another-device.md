# A roster still makes twins on another device

Bug: ZH6

Found by: the independent test of the fixes to clocks and restarts.

Open: On a clerk's other or next phone, a roster can make a twin of a group that was renamed, or that she is out of if its history has not come. So can her own, if it was renamed before this release.

**How it showed.** As XW1, but the second run is on a device that has run no roster.

**Cause.** Each device remembers only the names that its own rosters have used, and the groups that it has itself been in.

**Fix.** In part: a roster also refuses the name of a group of which the device has only the history. For a group's earlier names nothing has been built, and two ways were weighed.

- A group's id could hold a keyed hash of its first name, which any device could then test. The only secret that linked devices share is their invitation's, so whoever made that could guess names from ids. Relays are not to learn names.
- The names that rosters have used could travel to her other devices, as mutes do, and go into backups. That is the sound way, and needs a new kind of note between devices.

**Tests.** `a_roster_makes_no_twin_of_a_group_that_has_been_renamed_or_that_its_clerk_is_out_of` has that part. `audit/bugs/restores/zh6_a_roster_still_makes_twins.py` is expected to fail.

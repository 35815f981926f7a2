# A roster still makes twins on another device

Bug: ZH6

Found by: the independent test of the fixes to clocks and restarts.

Open: On a clerk's other or next phone, a roster can make a twin of a group that was renamed or that she is out of.

**How it showed.** As XW1, but the second run is on a device that has run no roster.

**Cause.** Each device remembers only the names that its own rosters have used, and the groups that it has itself been in.

**Fix.** None has been built. Two were weighed.

- A group's id could hold a keyed hash of its first name, which any device could then test. The only secret that linked devices share is their invitation's, so whoever made that could guess names from ids. Relays are not to learn names.
- The names that rosters have used could travel to her other devices, as mutes do, and go into backups. That is the sound way, and needs a new kind of note between devices.

**Test.** `audit/bugs/restores/zh6_a_roster_still_makes_twins.py` is expected to fail.

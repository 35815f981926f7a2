# A roster still makes twins on another device

Bug: ZH6

Found by: the independent test of the fixes to clocks and restarts.

Open: On a clerk's other or next phone, a roster can make a twin of a group that was renamed or that she is out of.

**How it showed.** As XW1, but the second run is on a device that has run no roster.

**Cause.** Each device remembers only the names that its own rosters have used, and the groups that it has itself been in.

**Fix.** None has been tried.

**Test.** `audit/bugs/restores/zh6_a_roster_still_makes_twins.py` is expected to fail.

# Removals were logged behind a commit that had made them stale

Bug: N104

Found by: an independent attack on the fix of N47.

**How it showed.** A member had one of its devices ask to remove a second, and removed the first by a commit. While that commit was being replicated, it had the leader drop the group's tree, by entering three old epochs,
used up its ration of loads, and sent an Ask with any removal in it. The group halted for a Removal whose asker was no longer a member, which no member accepts as a warrant. In the same way, a person who was being removed kept
a device that the commit had added.

**Cause.** The fix for [N47](n47-asks-started-replays-without-limit.md) logs all waiting removals when an Ask is put off. They are checked against each commit once it is applied, but this
could log them behind a commit that was still on its way. So could a failure to load a tree, which was not reproduced.

**Fix.** Whatever logs them behind a commit first checks them against the tip of the log, which drops those that have lost their authority and finds their targets' new devices.

**Cost.** None.

**Tests.** `a_removal_whose_asker_the_last_commit_removes_does_not_halt_the_group` and `a_person_is_removed_with_the_device_that_the_last_commit_adds` each fail without the fix.

Checked independently: both tests fail without the fix. By reading, the only other departures are revocations and the restated end of a group, and both are judged at the tip. An addition is handed out only
between commits, and its holder judges it again. No other path was found.

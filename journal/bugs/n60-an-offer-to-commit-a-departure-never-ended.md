# An offer to commit a departure failed on full disks, and could go on without end

Bug: N60

Found by: tests of the fix of N49; by whom is not recorded.

**How it showed.** Tests of the fix for [N49](n49-a-leave-waited-for-a-long-visit.md) found three faults.

- On full disks, a member that connected briefly did not commit a waiting leave.
- Nor did a suspended member that had read of the leave before a restart.
- A member that took an old Removal for a departure asked for a turn without end if it was suspended or the disks were full. So did any member whose offer went unanswered.
  Its device never settled, and commands wait for that.

**Cause.** A node with full disks refused every Ask that had a need and no removal, and the offer is such an Ask. A device that has restarted doubts every departure, and so asked
for a rotation instead of making the offer. The relay refuses that to a suspended person and on full disks. Nothing limited the repeats.

**Fix.** Full disks no longer refuse the offer. A device with nothing to send makes the bare offer first, and asks for a rotation only on a repeat. It stops for the rest of the connection
after three tries, or as soon as the relay names a time to wait. The leader's own search for a committer goes on.

**Cost.** A member that is misled takes about a second longer to find out. While it may not commit, each of its commands waits for a few seconds.

**Tests.** `on_full_disks_a_member_that_connects_briefly_commits_a_leave_that_nobody_was_there_for` in the simulator, and in the client `a_suspended_member_commits_a_leave_of_which_it_read_before_a_restart`,
`a_misled_member_settles_although_it_is_suspended`, `a_misled_member_settles_although_the_disks_are_full` and `a_member_settles_although_its_offer_is_never_answered`.
All five failed before the fix. `a_misled_member_that_may_commit_learns_that_nobody_is_departing` is the control.

Checked independently, by reading: full disks still refuse an offer that carries additions, and any commit while no removal waits. The limit on offers does not apply while a message is held. No fault was found.

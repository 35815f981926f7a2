# Adding somebody who had left added nobody

Bug: A11

Found by: the independent review of `48cb672` (races between requests).

**How it showed.** Somebody left while no other member was connected. `hawser add` then exited with 0 and "They are in the group already", and the same
device went on to commit her departure. A group could likewise be handed over to an admin who had left.

**Cause.** A device whose departure was logged still counted as a member.

**Fix.** An addition that names a departing device waits, and its asker offers to commit the departure. The departure's time, and not its commit's, is what is
[compared with the addition's](a3-a-queued-addition-undid-a-removal.md). A change of policy counts a departing device as gone, and so does sharing groups with a linked device.

**Cost.** Such an addition takes two commits.

**Tests.** `somebody_who_has_left_can_be_added_again_before_the_leave_is_committed` and `a_group_is_not_handed_over_to_somebody_who_has_left`.

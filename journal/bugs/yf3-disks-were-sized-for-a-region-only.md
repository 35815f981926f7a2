# Disks were sized for the loss of a region, and not of any minority

Bug: YF3

Found by: the review of what the guides admit, at `598afa08`.

**How it showed.** On the disks that `hawser size` gave, once 19 of 40 nodes were declared dead, writes would outlast 10 more losses and older history only 8. With those 19 still listed, the disks filled in 2.3 days, against a rebuild of 25 hours.

**Cause.** It allowed for the loss of the largest region, which is 14 nodes. The promise is of any minority.

**Fix.** It allows for the largest minority. Any 11 of the 21 that are left can then hold all history, and by arithmetic the disks last 4 days with 19 down.

**Cost.** Harborline's disks are 14.4 TB, not 11.3. Existing disks do not grow, and `admin status` says how many losses their history outlasts.

**What no size can do.** If any m nodes are to give back H bytes, the smallest disk needs H / m. Each further minority that is lost and not replaced about halves m, down to 1. So only a whole copy on every node would cover any number of such losses.
While 19 are down and listed, they may return with their votes as 19 others are lost, so new history must be on any 2 of the 21. That is why it fills the disks.

**Tests.** `a_disk_has_room_for_what_any_majority_must_hold_after_the_largest_minority_is_lost`, and `on_disks_that_are_sized_for_it_a_lost_minority_can_wait_three_days_and_leaves_history_whole`, which really takes the nodes away.

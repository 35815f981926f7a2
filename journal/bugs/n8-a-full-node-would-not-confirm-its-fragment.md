# A node with no room left would not confirm a fragment that it already held

Bug: N8

Found by: not recorded.

**How it showed.** A leader asks again for a fragment if the answer was lost, and a new leader always does. If the disks had filled in between, every node declined, and the segment stayed in the log.

**The cause.** A node answered each request by writing the fragment afresh, which needs room for a second copy.

**The fix.** A node that has no room reads the fragment back, syncs its directory, and confirms it if it is sound.

**What it cost.** One read and one sync in that case.

**Test.** `a_node_with_no_room_left_confirms_a_fragment_that_it_holds_already`.

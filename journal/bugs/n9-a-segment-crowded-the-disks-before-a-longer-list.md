# A segment was coded for a short list just before a longer one took over, and crowded the disks

Bug: N9

Found by: not recorded.

**How it showed.** While three nodes grew to nine, a new segment was stored whole on every node, and took most of the room that was left. Replacing dead nodes does the same, [now that they are not written off](r1-cut-off-nodes-were-written-off.md).

**The cause.** During a change a segment must outlast a minority of both lists, and the present one may call for far larger fragments than the next.

**The fix.** If its fragments would take over half of the room, and the next list calls for smaller ones, the segment stays in the log until the change is complete.

**What it cost.** If such a change is stuck, the log's backlog fills and sends are refused a little sooner than the disks would have refused them.

**Test.** `a_segment_that_would_crowd_the_disks_waits_for_a_longer_list_that_makes_it_smaller`.

# The checker excused a long change, and charged a sender's absence

Bug: SL1

Found by: two untraced figures. A delivery waited 47 s around a cut of 6 s, and a join waited 74 s in a region's outage with no P14. Neither record was kept.

**The delivery.** Four runs of that workload or a variant did not show it. The fifth had a wait of 151 s. Its sender wrote at 11.3 s, during a cut. It read two records at 16.85 s as the stall ended, and the plan took it offline at 17.6 s,
before it had posted again. The message went when it came back at 159 s. The checker took any such read to show that a relay had the message, and so counted the absence as a wait.

The same plan has a sender that writes from 146.5 s, as a cut begins, leaves 8.6 s later and is back 46.0 s after writing. In our first run its messages got through within 0.3 s of its last read. We take that for the 47 s. Nothing was late or lost.

**The join.** A wait was judged only if its asker was online for all of it, and had its seat when it asked. So one moment offline excused any length. Three smaller runs of that outage, with 944 joins, had none over 8 s.
So we do not know whether the 74 s were a real wait, or the same miscount as above.

**Fix.** For a while, a read counted only if the device stayed for 2 s more. That also excused real waits, so [it was undone](../runs/the-long-checks-before-0-2-0.md), and such a figure can again be too high. A wait is judged by the sum of its parts in which the device was online and had a seat, but for visits of under 5 s.

**A wrong guess.** We first suspected the head start of 24 s that an idle device gives a dial which a relay has begun to answer. A run with 3,000 mostly idle devices had no wait over 15 s.

**Tests.** `an_absence_excuses_only_its_own_part_of_a_wait` and `a_change_that_is_asked_for_before_its_seat_has_come_is_judged_from_then`.

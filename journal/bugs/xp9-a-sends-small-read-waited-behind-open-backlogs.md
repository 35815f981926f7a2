# A send's small read waited behind the backlogs of open groups

Bug: XP9

Found by: [the worst morning on nine relays](../runs/the-worst-morning-on-many-machines.md) and the script of [XP2](xp2-lost-keepers-multiply-every-read.md), at `ed4e775d`.

**How it showed.** A device that lacked a few records could not send while its relay's history was held back. In XP2's script a reply that needed 12 kB waited for 62 s.

**Cause.** The read of an open group was urgent whatever its length, and urgent fetches went in order. In a morning every returning device has an open group. A holder did not know what was urgent, so one at its floor refused these like any other.

**Fix.** An urgent read of under 32 KiB is *pressing*. It has its own queue and its own room in the window, and at both ends it may go a second ahead of the pace, which other requests then make up.
One byte after the `Get` says so, and 0.2.0 ignores it. The holder still answers in order, as a reader finds losses by that order. A fetch that has begun is now hastened too.

**Cost.** While pressing reads alone fill a holder's pace, it refuses all others.

**Tests.** `the_little_that_a_send_waits_for_passes_urgent_backlogs_though_every_node_is_at_its_floor` and `a_pressing_transfer_passes_a_crowd_of_urgent_ones_even_if_it_began_among_them`.

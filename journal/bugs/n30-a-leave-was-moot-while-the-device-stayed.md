# A leave was called moot while the device stayed

Bug: N30

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In the simulator's seed 78000302, a device asked to leave a group that it was still joining. The leave ended as moot, and the device entered the group.

**Cause.** A leave is not about a seat that is given after it, and that was judged by the clock alone. The device had slept since it last learnt the relays' time, so the
seat seemed to be the later of the two.

**Fix.** A leave that is asked for while a seat is on offer counts as earlier than no record.

**Cost.** If such a device is removed and added again before it connects, the leave ends the new seat too.

**Test.** `a_leave_of_a_seat_that_is_on_offer_ends_that_seat_whatever_the_clocks_say`.

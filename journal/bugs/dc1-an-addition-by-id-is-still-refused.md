# An addition by id is refused after a removal and an addition

Bug: DC1

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** At 80 and 200 ms, `add ID` exited with 3, and said that the device was out of the group. By name, and on loopback, it held.

**Cause.** An addition that was asked for after the relay's Head had its position fixed at once, and that also forgot on which link it was asked. If the removal came in the next packet, the addition passed for one from before the connection.

**Fix.** A fixed position keeps its link.

**Tests.** `an_addition_goes_on_in_the_next_seat_if_it_was_asked_for_between_the_head_and_the_removal`.

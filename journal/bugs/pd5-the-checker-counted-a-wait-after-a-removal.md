# The checker blamed the relays for the wait of a sender that had been removed

Bug: PD5

Found by: `SEED=428429299 audit/promises/load.sh BINARIES steady-month`.

**How it showed.** "Sends stalled for 174.00 s while a majority was up."

**Cause.** The sender was removed 28 s after it wrote, and the plan added it again 145 s later, when its message went. [LD1](ld1-the-checker-blamed-the-relays-for-a-seatless-wait.md) left out only the waits that began without a seat.

**Fix.** Each part of a wait in which the device had a seat is judged by itself. Those 28 s would still have failed that run, in which the phones were starved of processor time.

**Test.** `a_wait_counts_before_a_removal_and_after_the_next_seat_but_not_between`.

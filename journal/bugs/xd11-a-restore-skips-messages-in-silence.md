# A restore skipped messages in silence

Bug: XD11

Found by: the independent test of the clients at `598afa08`.

**How it showed.** A spare phone had missed 80 days, or a laptop had been out of a group. Neither a backup nor `devices share` brought those messages, and `left_out` was 0.

**Cause.** Giver and taker both assumed that a device has read every epoch from its first.

**Fix.** The giver sends all, and the taker takes whatever its store lacks, or counts it. See [the decision](../decisions/history-carries-all-that-is-shown.md).

**Tests.** `sharing_again_fills_the_time_for_which_a_phone_was_out`, `any_holes_and_any_order_of_parcels_come_to_what_the_log_says` on both stores, and `audit/bugs/run.py BIN XD11`.

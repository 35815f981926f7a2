# History is owed for ever for a group that its taker has left

Bug: ZG1

Found by: the independent test of the fixes to history's debts and unread messages.

**How it showed.** A laptop has linked a tablet, and both leave a later group. The phone shares with the laptop again. Both then say for good that messages are on their way, and `devices share` on the tablet exits with 4.

**Cause.** What an import added to a standing order waited for a seat that nobody had ordered. The rule of debts made that visible.

**Fix.** A group that an order did not begin with waits for no seat.

**Test.** `history_that_is_passed_on_waits_for_no_seat_in_a_group_that_its_taker_has_left`, and `audit/bugs/device/zg1_history_is_owed_for_ever_to_a_device_that_left.py`.

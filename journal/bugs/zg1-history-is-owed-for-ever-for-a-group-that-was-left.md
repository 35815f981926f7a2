# History is owed for ever for a group that its taker has left

Bug: ZG1

Found by: the independent test of the fixes to history's debts and unread messages.

Open: A linked device can say for ever that history is on its way, for a group that it has left.

**How it showed.** A laptop has linked a tablet, and both leave a later group. The phone shares with the laptop again. Both then say for good that messages are on their way, and `devices share` on the tablet exits with 4.

**Cause.** What an import added to a standing order waited for a seat that nobody had ordered. The rule of debts made that visible.

**Fix.** [A patch](../tried/no-history-is-awaited-for-ever.patch) has one, with a test, and has yet to pass the whole suite. A group that an order did not begin with waits for no seat.

**Test.** `audit/bugs/device/zg1_history_is_owed_for_ever_to_a_device_that_left.py` is expected to fail.

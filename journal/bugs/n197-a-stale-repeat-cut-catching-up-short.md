# A repeat that was due in a lost group cut every later catching up short

Bug: N197

Found by: an independent tester of the fix of N193.

**How it showed.** On real relays with a slow link, a device was removed from a group whose name it was due to repeat. Later it was restored, and `status` ended before it had rejoined another group, so that it missed the next message there.
That breaks promises D51 and D61. [N193's fix](n193-a-command-ended-before-its-repeat.md) caused it.

**Cause.** A due repeat counted as waiting to be posted even where the device had no seat. Catching up does not wait for a device to settle while anything is waiting.

**Fix.** It counts only while the device is a member with keys.

**Cost.** None.

**Test.** `a_device_that_was_removed_with_a_repeat_due_has_nothing_to_post` fails without the fix.

**Attacked independently** on real relays. The fix held, and that found [N199](n199-a-busy-group-cuts-catching-up-short.md), which is older.

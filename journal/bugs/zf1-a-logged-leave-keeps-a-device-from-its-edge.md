# A leave that waits for another member keeps a device from moving to an edge

Bug: ZF1

Found by: running ZB1's script, two of whose scenes never reached an edge.

**How it showed.** Ana's tablet blocks Carl, which ends their direct conversation while he is offline. Her phone then follows no referral to an edge.

**Cause.** Her phone's leave is in the log, but stays queued until another member commits it. The connection took that for a user who is waiting, and so passed over any referral that gains little.

**Fix.** What is queued in a group from which the device is departing does not count as awaited.

**Test.** `a_leave_that_waits_for_another_member_keeps_no_device_from_an_edge`.

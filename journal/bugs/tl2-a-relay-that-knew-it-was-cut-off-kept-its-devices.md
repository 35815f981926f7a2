# A relay that knew that it was cut off kept a revoked device for 15 s

Bug: TL2

Found by: the review of what the guides admit, at `598afa08`, as part of [YF5](yf5-a-relay-that-is-cut-off-keeps-a-revoked-device.md).

This is the part of that bug which is fixed. Its entry has the cause, the fix and the cost.

**Test.** `audit/bugs/membership/tl2_a_relay_that_knows_it_is_cut_off_keeps_a_revoked_device.py`. The connection lasted for 16.8 s before, and 3.2 s after.

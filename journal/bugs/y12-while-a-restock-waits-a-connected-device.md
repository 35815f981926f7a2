# While a restock waited, a connected device said that no relay answered

Bug: Y12

Found by: the independent test of push and the bindings at `414cbc76`.

On full disks, with its key packages due for renewal, `status` exited with 5 and `catch_up` did not return.

**Cause.** A device was not settled until the relay had taken its Stock.

**Fix.** Nothing waits for a Stock that has been put off for want of room, or for over ten seconds. The device still repeats it.

**Test.** `a_restock_that_waits_for_room_does_not_keep_a_device_from_settling`.

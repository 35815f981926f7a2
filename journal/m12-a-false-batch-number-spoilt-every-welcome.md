# One false batch number spoilt every later Welcome

Bug: M12

**How it showed.** A captured relay showed a device a Shelf with the highest possible batch number. Months later, with only honest relays, the
device could not open any Welcome.

**Cause.** The device numbered its next Stock after the Shelf, and the number saturated. Honest relays took one Stock with it and ignored all
later ones as repeats. The device took their answers for confirmations, and erased the secret of the last resort that they still handed out.

**Fix.** A Shelf is ignored if its number is above the device's own, and also more than 2^32 above the device's clock in milliseconds. So no run of lies
can use up the numbers. The bound grows with time, so a restored backup still believes any number that its original could have reached.

**Cost.** None.

**Test.** `a_device_that_was_once_shown_a_false_shelf_can_still_be_added`.

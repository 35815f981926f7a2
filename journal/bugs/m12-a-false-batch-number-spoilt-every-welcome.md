# One false batch number spoilt every later Welcome

Bug: M12

Found by: the independent review of `48cb672` (devices).

**How it showed.** A captured relay showed a device a Shelf with the highest possible batch number. Months later, with only honest relays, the
device could not open any Welcome.

**Cause.** The device numbered its next Stock after the Shelf, and the number saturated. Honest relays took one Stock with it and ignored all
later ones as repeats. The device took their answers for confirmations, and erased the secret of the last resort that they still handed out.

**Fix.** A Shelf is ignored if its number is above the device's own, and also more than 2^32 above the device's clock in milliseconds. So no run of lies
can use up the numbers. The bound grows with time, so a restored backup still believes any number that its original could have reached.

A false time did the like. A Ready that was months ahead made the device erase every secret as expired, even that of a Welcome which was waiting at the honest
relays. A secret is now erased only when the device's own clock has also run for long enough since it made the package. And a renewal that is dated far ahead no longer puts off the next.

**Cost.** A device whose clock is set back keeps its secrets for that much longer. Each stored package has one more field.

**Tests.** `a_device_that_was_once_shown_a_false_shelf_can_still_be_added` and `a_false_time_does_not_make_a_device_erase_the_secret_of_a_welcome_that_waits`.

`a_welcome_that_outlives_its_key_is_blamed_on_nobody` let a hundred days pass by the relay's word alone. It now moves the device's own clock too, and its assertion is unchanged.
That was checked independently: the test still demands a gap, which there would not be if the secret had been kept.

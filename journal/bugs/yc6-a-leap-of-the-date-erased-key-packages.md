# A leap of a connected device's date erased its key packages

Bug: YC6

Found by: the independent test of the apps and bindings at `598afa08`.

**How it showed.** A browser's clock was 100 days ahead for five seconds. In the next group that it was added to, the first messages were lost, and called expired.

**Cause.** The relays' time is the device's clock plus the skew of the last greeting. The link outlived the leap, so no greeting came, and the shelf erased the secrets of packages that the relays still handed out.

**Fix.** A leap of over an hour ends the connection, and the device dials again at once. The shelf, holds, orders and requests are judged only while connected, so all of them now go by a fresh greeting. Guarding each of some fifty uses of `log_ms` was the other choice, and the next use would have been forgotten.

Two things go by time with no connection. Delayed messages are now given up only by a time that a relay has confirmed. Escrowed keys get the four seconds that a start gives a relay to correct the clock, and then go, for forward secrecy's sake.

**Cost.** One reconnection after a suspension of over an hour, which few links outlast anyway.

**Test.** `a_leap_of_a_connected_devices_clock_erases_no_key_package_that_the_relays_hand_out`.

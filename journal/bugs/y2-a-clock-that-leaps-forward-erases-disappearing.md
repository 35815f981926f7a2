# A clock that leapt under a running program erased unseen disappearing messages

Bug: Y2

Found by: the independent test of push and the bindings at `414cbc76`.

With a relay connected, a clock that was set 40 days either way erased a message seconds after it was sent.

**Cause.** The relays' lead was measured once, against one clock, and then added to another that had been set since.

**Fix.** A native client keeps the relays' time itself, on the boot clock. A browser has no such clock, so a device whose time leaps by over an hour does not know the relays' until it is next greeted.

**Test.** `a_leap_of_the_devices_clock_does_not_move_the_relays` and `the_relays_clock_does_not_follow_a_wall_clock_that_is_set`. The browser's test "a disappearing message's time starts when it is on the screen" demanded this very loss after a leap of 31 days, and now forbids it.

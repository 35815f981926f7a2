# `connection` called a device offline while another process ran it

Bug: Y10

Found by: the independent test of push and the bindings at `414cbc76`.

**Cause.** A process without the device had no relay in its state.

**Fix.** It has the holder's. See V2.

**Test.** `a_process_without_the_device_knows_how_its_holder_stands_or_that_it_is_silent`.

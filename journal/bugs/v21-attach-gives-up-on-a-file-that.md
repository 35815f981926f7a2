# `attach` gave up on a file that was making progress in another process

Bug: V21

Found by: the independent test of devices at `414cbc76`.

**Cause.** A process without the device saw no transfers.

**Fix.** It has the holder's. See V2.

**Test.** `a_process_without_the_device_knows_how_its_holder_stands_or_that_it_is_silent`.

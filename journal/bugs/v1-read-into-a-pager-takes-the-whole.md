# `hawser read | less` took the device off the network

Bug: V1

Found by: the independent test of devices at `414cbc76`.

**Cause.** The links ran on the thread that the write to standard output blocked, and the newest command keeps the device.

**Fix.** They have a thread of their own.

**Test.** `a_command_whose_output_is_not_read_keeps_the_device_on_the_network`.

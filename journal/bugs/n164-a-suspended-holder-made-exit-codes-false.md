# A suspended holder of the device made exit codes 4 and 6 false

Bug: N164

Found by: an independent tester of the command line.

**How it showed.** Another `hawser` was suspended while it held the device. `name --timeout 3s` exited with 4, "queued", and had queued nothing. A `leave` that lost the device after it had queued its request exited with 6, which says that nothing was done.
Those break promises D56 and D57.

**Cause.** A command went on if its time ran out while it was still waiting to open the device, and it took every later timeout to mean that its work was queued. Losing the device was reported in the same way at any stage.

**Fix.** A command does not begin until it has had the device. `name` and `devices revoke` say that they are queued only once the device has taken them. A command that changes something, and loses the device after it has begun, exits with 8,
or with 4 if it is known to be queued.

**Cost.** A `--timeout` that is shorter than the wait for the device does not cut that wait short.

**Test.** `a_command_that_never_had_the_device_does_not_say_that_it_is_queued` fails without the fix. The case of `leave` has no test of its own, as it needs the holder to be suspended at one moment.

**Attacked independently** on real relays. Nothing was found.

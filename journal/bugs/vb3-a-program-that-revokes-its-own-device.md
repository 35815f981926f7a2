# A program that revoked its own device was told that it had failed

Bug: VB3

Found by: the independent test of the clients at `9c3e7339`.

Python's `revoke` raised `Rejected`, although the device was revoked.

**Cause.** The relay closes that device's connection before it answers. Only the command line took this for success.

**Fix.** `Client::revoke` does, for all its callers.

**Test.** `a_program_that_revokes_its_own_device_is_told_that_it_has`.

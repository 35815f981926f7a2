# A queued `devices revoke-this` was held in silence

Bug: GA2

Found by: the independent test of the fixes to devices.

**How it showed.** Offline, the command exited with 4. It then met a group that the other device lacked, and every later command said only "Queued: 1".

**Cause.** Only a command that was still waiting asked for the obstacle.

**Fix.** Every command that ends while the obstacle stands says that the device is not revoked, and why. The revocation stays queued, and goes once the group is shared or left.

**Test.** `a_held_revocation_and_a_device_that_lacks_a_group_are_reported`.

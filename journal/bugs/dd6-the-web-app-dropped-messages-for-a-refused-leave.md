# The web app dropped messages for a leave that was then refused

Bug: DD6

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** She had deleted a group's messages, and later asked to leave it while offline. The leave was refused, and a message that had come meanwhile was gone.

**Cause.** LC4's fix stored nothing of an empty group from the moment that a leave was queued.

**Fix.** It drops messages only once the relays have confirmed the leave.

**Test.** The tester's script held on the fix. The suite has no test of a refused leave in an emptied group.

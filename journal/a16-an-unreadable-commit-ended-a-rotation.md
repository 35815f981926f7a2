# A rotation was called done by a commit that the device could not read

Bug: A16

**How it showed.** Twelve phones rotated at once, and the one that folded their Updates spoilt its commit. Eleven reported `Done`. The reseat then gave
each its last-resort key, which a thief who had copied the phone before the request also held.

**The cause.** Wishes were struck out by what a commit said, before the device had tried to use it.

**The fix.** A rotation ends only when the device enters an epoch with a key that it made after the request, by a commit or by rejoining. After a reseat it
is still pending, so the device rotates again.

**The cost.** One more commit or Update for each such rotation. A poisoner's own rotation now waits until its suspension is over.

**The test.** `a_rotation_is_not_done_by_a_commit_that_the_device_could_not_read`. Two tests of suspended devices in `poison.rs` waited for every phone
to settle before they began. The suspended phone no longer does, so they wait for the new phone alone. What they assert is unchanged.

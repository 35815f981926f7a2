# A rotation was called done by a commit that the device could not read

Bug: A16

Found by: the independent review of `48cb672` (devices). Its ledger of known faults lists all or part of it too.

**How it showed.** Twelve phones rotated at once, and the one that folded their Updates spoilt its commit. Eleven reported `Done`. The reseat then gave
each its last-resort key, which a thief who had copied the phone before the request also held.

**The cause.** Wishes were struck out by what a commit said, before the device had tried to use it.

**The fix.** A rotation ends only when the device enters an epoch with a key that it made after the request, by a commit or by rejoining. After a reseat it
is still pending, so the device rotates again.

If the faulty commit was the device's own, the rotation is refused. Left pending, it waited for the device's suspension to end, and could then cut the others off again.

**The cost.** One more commit or Update for each such rotation.

**The tests.** `a_rotation_is_not_done_by_a_commit_that_the_device_could_not_read` and `a_device_that_cannot_use_its_own_commit_is_told_that_its_rotation_failed`.

**A check that changed.** In a run with `--poison`, the hostile phone's rotation used to be called done. The checker now lets that one phone's rotation be refused.
That was checked independently: it needs a `Poisoned` event of the same phone in the same group, which no honest phone records.

# A suspended person whose device must rejoin cannot leave

Bug: N189

Found by: an independent tester of the fix of N167.

Fixed by [judging each group by itself](../decisions/catching-up-is-per-group.md). What follows was written before that.

**How it showed.** On real relays, a suspended person's device was restored from before its last change of key. `leave` exited with 4 after 30 s, and she stayed a member. `status` exited with 5, "no relay answered in time", although the relays were up. Without the restore she left at once. That breaks promise D46.

**Cause, by reading.** The suspension bars the rejoin, and a device that has yet to rejoin begins only its rotations and removals. `status` waits for the rejoin, and has only one way to word a wait that runs out.

**Why it is open.** No fix has been built. The likely one is to begin a leave before the rejoin, as `review_removals` does for removals. But a leave must wait for earlier messages, which such a device cannot send, and one from a backup must not end a later seat. That changes every rejoin, and needs the simulator's long runs.

**Test.** `a_suspended_person_whose_device_must_rejoin_may_leave` is expected to fail. No test covers what `status` says.

# A backup held a group twice

Bug: RR2

Found by: the review of restores at `598afa08`.

**How it showed.** After the steps of [XO10](xo10-a-once-restored-cluster-restarted-a-live-group.md), a backup had the live group and a stale report of it. In 4 restores of 10, somebody who had been removed before the backup read again.

**Cause.** Pages are restored in parallel, and the last one to be applied won.

**Fix.** A backup has each id once. Files of 0.2.0 may have one twice, with the live group first, so `hawser admin restore` sends only the first. That needs nothing of the relays, and so holds before an upgrade is finished too.

**Test.** `a_live_group_is_never_frozen_too`, and `of_a_group_that_an_earlier_release_saved_twice_the_live_one_is_restored`.

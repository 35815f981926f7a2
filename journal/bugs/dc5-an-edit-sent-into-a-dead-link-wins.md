# An edit that was sent into a dead link beats a later one

Bug: DC5

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** A phone posted an edit as its signal went. A later edit was queued on a laptop. The phone connected first, and the laptop's edit failed.

**Cause,** by reading. VC5's `date_changes` skips what may have been sent, so that edit counts as made when it is logged.

**Fix.** Every edit and reaction is dated before it is first encrypted: at once on a connected device, and otherwise on connecting.

**Cost.** Seven bytes for each.

**Test.** `an_edit_that_was_posted_into_a_dead_link_does_not_beat_a_later_one`.

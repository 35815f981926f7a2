# The checker called a second gap in expired history a loss

Bug: LD3

Found by: a run of `every_kind_of_fault_strikes_and_breaks_no_promise` on a starved machine.

**How it showed.** Two devices were "told that epoch 2 had expired, within 30 days", and each lacked three messages. By the plan, those were over 30 days old.

**Cause.** The devices were told of two gaps, in successive epochs. The checker excused only a device's first.

**Fix.** It excuses a gap in any epoch that began over 30 days ago. As before, that excuses no younger message. The same record then shows no loss.

**Test.** `a_second_gap_is_allowed_only_in_an_epoch_that_began_over_thirty_days_ago`.

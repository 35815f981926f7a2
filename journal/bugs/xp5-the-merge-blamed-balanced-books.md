# The merge said that balanced books did not balance, and could hide a loss

Bug: XP5

Found by: the trace of `peak-loss.toml` at `598afa08`.

**How it showed.** All 128 buckets cancelled after overtime, and the report said that they did not. Its 63 slow requests were counted as 126.

**Cause.** With a device unsettled at the very end, any violation in the longer record was taken for the books', and was added a second time. The books' own findings were dropped, so a real loss got the same words and the ending `behind`.

**Fix.** The books are judged by themselves, and whatever they lack after overtime is named under its own promise. The other violations of the two records are joined without repeats. A device that is truly still behind after overtime therefore ends a run as `lost`, or as `forked` if it lacks an epoch, with a line that says it may be only that.

**Test.** `books_that_cancel_after_overtime_are_not_blamed_for_another_violation`, `a_loss_or_a_fork_between_parts_is_named_though_a_device_is_unsettled`, and `audit/bugs/checker/xp5_the_merge_says_that_balanced_books_did_not_balance.py`.

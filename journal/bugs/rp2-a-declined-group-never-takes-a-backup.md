# A group that was once declined never took a backup

Bug: RP2

Found by: the review of the rules for a person's data at `598afa08`.

**How it showed.** She declined a request, was added again and accepted. A restore left that group out for good.

**Cause.** Declining or erasing closed the group to all history.

**Fix.** A decline bars history only until she is added again, and an erasure only the records up to it. Groups that an earlier release closed are open again.

**Tests.** `what_was_declined_or_erased_here_is_counted_and_bars_nothing_later`, and `audit/bugs/run.py BIN RP2`.

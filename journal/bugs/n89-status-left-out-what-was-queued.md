# The command line said nothing of a queued group, revocation or display name

Bug: N89

Found by: not recorded.

**How it showed.** With no relay running, `hawser create` and `hawser name` exited with 4, and `hawser status` then said "Nothing is queued". When a queued display name was refused later, no command said so.

**Cause.** The count and the report of failures both went by a group's messages and wishes.

**Fix.** `status` also counts the groups that are yet to be made, revocations, and a display name. A display name that is refused with nobody waiting is noted in the same transaction, and the next command to end says so.

**Cost.** None.

**Tests.** `status_counts_a_queued_group_and_a_queued_display_name` and `a_queued_display_name_that_is_refused_is_reported`.

**Attacked independently.** Reading the fix and the code round it found nothing.

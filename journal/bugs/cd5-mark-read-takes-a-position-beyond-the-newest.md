# `mark_read` took a position beyond the newest

Bug: CD5, VD8

Found by: following a lead of the independent tests after `e8b29c23`. The independent test of the clients at `5af2dfa2` found it too.

**How it showed.** Kotlin's `markRead` of the largest number reported a failed database.

**Cause.** The position was stored as given, and SQLite holds 63 bits. A smaller one would have marked messages as read before they came.

**Fix.** The library moves the mark no further than the newest entry.

**Test.** `marking_the_largest_position_as_read_marks_only_what_has_come`.

# Failures used up the storage limit

Bug: V7
Found by: the independent test of devices at `414cbc76`

After 8,000 refused lines under a limit of 2 MB, every later message was deleted as it arrived.

**Cause.** Notices of failures hold their messages and are never trimmed, yet they counted.

**Fix.** What is never deleted does not count ([one rule](../decisions/a-limit-trims-the-oldest.md)). The migration to store 4 takes stored failures out of the sum.

**Cost.** The limit does not bound what failures take.

**Test.** `failures_push_out_no_message` and `failures_that_format_3_counted_count_no_more`.

# A name that was known to be out of date passed for the true one

Bug: JC4

Found by: the independent check of the record at `e8b29c23`.

**How it showed.** After a rename had expired unread, `send` posted in the group that used to have the name. A roster filled that group, or made a second under its new name.

**Cause.** As for [JC1](jc1-a-restored-device-went-by-a-stale-name.md).

**Fix.** The same. A roster now counts such a group as one whose name it lacks, and so makes none.

**Test.** `a_name_that_is_known_to_be_replaced_picks_no_group`.

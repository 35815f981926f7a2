# The limit went by the order of fetching

Bug: V16
Found by: the independent test of devices at `414cbc76`

After an absence, a quiet group's newest message was deleted while 1,650 of two weeks before stayed.

**Cause.** Trimming went by position, and short backlogs are fetched first.

**Fix.** Each group has its own cursor, and the group whose next entry is oldest by time loses it ([one rule](../decisions/a-limit-trims-the-oldest.md)).

**Cost.** Each step opens every group's oldest entry. That was not measured.

**Test.** `the_oldest_by_time_go_first_whenever_they_were_fetched`.

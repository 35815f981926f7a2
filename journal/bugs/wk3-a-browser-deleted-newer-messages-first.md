# A browser deleted newer messages first

Bug: WK3
Found by: the independent test of the web app at `414cbc76`

All 40 new messages of a quiet group went, while 4,400 older ones stayed.

**Cause.** A segment's age was its last position, which is the order of arrival.

**Fix.** Both apps order groups by `storage::Age`. A browser reads each group's first segment once to learn that, so nothing new is stored.

**Test.** `a_limit_deletes_by_time_and_no_more_than_it_must`, and "the oldest by time go first" in `web/tests/limit.spec.ts`.

# A roster filled a worker's group that he had renamed

Bug: FB4

Found by: the independent test of the fixes at `5cf4e5b8`.

The clerk had once written in Eve's "Football". Eve renamed it "Payroll" and promoted her, and the roster put Payroll's staff in it.

**Cause.** G11's fix asked whether the group was ever accepted, under whatever name.

**Fix.** A roster adds nobody to a group that its clerk did not make, if somebody else has named it since her last `hawser accept` there. The place of that acceptance in the timeline is kept as a mark.

**Cost.** When one clerk renames a group that she shares, the other accepts it again. A new topic does the same if the timeline shows no earlier name.

**Test.** `a_roster_fills_no_group_that_a_worker_has_renamed_until_the_clerk_accepts_it`.

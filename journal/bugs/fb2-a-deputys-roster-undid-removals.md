# A roster brought back somebody whose removal its clerk could not have seen

Bug: FB2

Found by: the independent test of the fixes at `5cf4e5b8`.

Eve was removed before a deputy clerk joined, or while the deputy was away for 40 days. The deputy's roster added Eve again, and exited with 0.

**Cause.** K7's fix took a history for short only on a person's later device, or after trimming.

**Fix.** It is short before any seat after the group's first commit, and before any rejoin. A roster adds nobody whose account is older than that.

**Cost.** Such a clerk adds people with older accounts by `hawser add`.

**Test.** `a_deputys_roster_undoes_no_removal_that_she_could_not_see`.

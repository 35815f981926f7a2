# A roster filled a worker's group

Bug: G11

Found by: the independent test of membership at `414cbc76`.

A worker made "Payroll", and made the clerk its admin. Her roster then put the staff there.

**Cause.** Any group of the name would do if she was its admin, which anybody can arrange.

**Fix.** She must also have made it or accepted it. The plan names its members who are not in the file.

**Test.** `a_roster_fills_no_group_that_a_worker_has_made_until_the_clerk_accepts_it`.

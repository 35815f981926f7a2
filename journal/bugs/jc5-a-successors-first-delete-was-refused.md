# A successor's first `delete` could be refused

Bug: JC5

Found by: the independent check of the record at `e8b29c23`.

**How it showed.** If she was the first to connect, it said that she was no admin, in 6 of 25 tries.

**Cause.** It read the policy before the succession was committed.

**Fix.** It waits while the last admin is departing, as messages do.

**Test.** `a_successors_first_deletion_waits_for_the_succession`, which without the fix fails only when it loses that race.

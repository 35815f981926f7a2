# The checker called a run forked when a committer had not heard by the limit

Bug: N33

Found by: an independent check of the promises, at `ec9fca3`.

**How it showed.** On an overloaded machine, `scripts/operate` ended with "Broken: P5 (forked)" for two groups. In its record all devices agreed on the commit and the secret of each of 666 epochs.

**Cause.** The checker replays rosters from what committers record. In both groups another member had entered an epoch by the drain's limit, and its committer had not. The checker
reported that commit as owed, and then held the members' rosters against a replay that lacked it.

**Fix.** After such a commit it no longer compares that group's rosters with the replay. The run still fails, and members' rosters and secrets are still compared with each other.

**Cost.** None.

**Test.** `a_commit_that_nobody_has_owned_up_to_is_not_taken_for_differing_rosters`.

This was checked independently, by reading. The comparison ends only in the branch that records a violation, so no run that failed before can pass.

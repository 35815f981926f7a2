# The checker called a run forked when a committer was only late

Bug: N14

Found by: an overloaded run of `scripts/operate`; by whom is not recorded.

**How it showed.** An overloaded run of `scripts/operate` failed P5, P9 and P12: a group's roster did not follow from its commits, although all members had the same secrets.
Pausing a minority of relays for the last half second of a run with heavy churn and no drain gave the same finding.

**The cause.** Only a committer records what its commit changed, when it hears of it. In the second run, members entered an epoch at 3.78 s, and its committer heard at 4.04 s, after the limit of 4 s.
The checker went on as if that commit had changed nothing, and held every later roster against its own wrong one. [N33](n33-a-late-committer-was-taken-for-a-fork.md) is the same cause,
and its fix ends the alarms under P5. Whoever that commit added was still called no member, and its removals were said to have had no effect.

**The fix.** If devices were still behind at the limit, a group with such an epoch is checked as in a part of a run, without the true roster. Members' secrets and rosters are still compared with each other.
The run still fails, as "behind". If every device had come to rest, it is still called forked.

**What it cost.** In a run that has failed already, that group's other faults of membership may go unreported.

**Test.** `a_committer_that_is_behind_its_own_removal_is_not_a_fork`.

This was checked independently, by reading. The roster is dropped only after a violation has been recorded for that epoch, so no run that failed before can pass.

# A stranger stopped the restart of every young group

Bug: XG3

Found by: the independent test of the guards at `598afa08`.

**How it showed.** After a stranger's 11 reports, nobody could restart a group of that shard that was younger than the backup, even once he had been revoked.

**Cause.** The room for such groups was common to all, and was never given back.

**Fix.** Each person has a share, and there is no common room. Entries of format 15 must still be applied as 0.2.0 applies them, so until the upgrade is finished two people together can fill a shard's room. Finishing it ends that. See [the decision](../decisions/frozen-groups-are-paid-for-by-their-reporters.md).

**Test.** `all_that_a_persons_reports_add_comes_out_of_her_own_share`.

# Made-up groups took memory beyond their bound

Bug: XG2

Found by: the independent test of the guards at `598afa08`.

**How it showed.** A device made up 60 groups of two facts, and then reported 397,000 for each. The relay kept 22.7 Mi facts, against a stated bound of 4 Mi.

**Cause.** Only a group's first report was counted. Later ones were not, in a group that the backup had or in one that it lacked.

**Fix.** Whatever a report adds to any frozen group is counted against its sender, who may add 3 Mi facts in all. The same run now keeps 3.0 Mi. See [the decision](../decisions/frozen-groups-are-paid-for-by-their-reporters.md).

**Test.** `all_that_a_persons_reports_add_comes_out_of_her_own_share`, and `the_share_holds_before_the_upgrade_is_finished_and_snapshots_keep_their_format`.

# Groups never froze if the restored cluster's clock was behind

Bug: XO9

Found by: the independent test of the operator's tools at `598afa08`.

**How it showed.** A cluster was founded for a restore with its clock five minutes slow. Its groups looked healthy, `send` exited with 4 and gave no reason, and `restart` said that only a frozen group can be restarted.

**Cause.** A stamp counted as lost only if it was dated before the first leader's entry.

**Fix.** A stamp that fails the shard's MAC is lost whatever its time, and so is any stamp in a frozen group. See [the decision](../decisions/a-record-names-its-branch.md).

**Test.** `a_stamp_under_another_key_is_refused_whatever_its_time_and_proves_nothing`, and `audit/bugs/restores/xo9_groups_never_freeze_if_the_restored_clock_is_behind.py`.

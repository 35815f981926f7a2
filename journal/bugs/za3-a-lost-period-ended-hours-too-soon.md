# `admin status` gave a lost period that ended hours too soon

Bug: ZA3

Found by: the independent test of the fixes to rollbacks and restores.

**How it showed.** After a rollback of six hours the period was 2 s or 30 minutes, so a later revocation was not repeated. The same rollback could fail `status` again once acknowledged.

**Cause.** The period ended at the restored log's lagging time. Its leader's interval, its long step and its fork were three separate losses.

**Fix.** A stamp that is off the log's branches always marks the fork, and that loss lasts until the branch's first long step. While the time still lags, the end is still early, and `status` then warns of the leap.

**Test.** `a_lost_period_is_reported_once_and_lasts_until_the_restored_time_has_caught_up`, and its script in `audit/bugs/restores`.

# An invitation had expired when it was made

Bug: TR3

Found by: a lead from the test of the fixes to restarts and revocations.

**How it showed.** The cluster's time is ten days ahead, after wrong clocks were confirmed. `hawser invite` exits with 0, and its code is refused as expired.

**Cause.** Its life was counted from the operator's clock, and is judged by the cluster's time. Clerks and links go by that already.

**Fix.** The lead is added to its life. Its date of issue stays the operator's, so that a voiding still covers it.

**Test.** `an_invitation_works_although_the_clusters_time_is_ahead_by_more_than_its_life`.

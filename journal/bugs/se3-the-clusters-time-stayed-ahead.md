# After most clocks were ahead, the cluster's time stayed ahead

Bug: SE3

Found by: the independent test of the operator's tools at `8c198bde`.

Open: If most nodes' clocks have been ahead, the cluster's time takes twice that lead to come right, and what has expired by it stays expired.

**How it showed.** Two clocks of three were ten days ahead for three seconds. The cluster's lead never shrank, `invite` made codes that had expired, and `admin status` was silent. Phones said that their clocks were behind the relays'.

**Cause.** A node whose clock is behind its logs votes for the logs' time plus what has elapsed. Once all did so they agreed, and real time never caught up. `invite` dated by the operator's clock.

**Fix.** That vote advances at half speed while a majority is in touch and no node's vote is ahead of it. So one slow clock in a bare majority still does not hold the time back. `status` warns while the cluster's time is a minute or more ahead of most clocks.
`invite` dates by the cluster's time if that is later. It takes that from a majority of the nodes, so that a captured one cannot make an invitation last.

**What is left.** Until the lead is gone, messages are dated ahead, phones remark on the difference, and a clerk's key or a device's term that ends within it is over. Setting the logs' time back was not tried: retention, proofs of rollbacks and counts of the nodes all rely on its order.
Stopping the time would halve the wait, but no suspension that goes by it would end.

**Tests.** `real_time_catches_up_with_logs_that_are_ahead_of_every_clock`, `invitations_work_and_status_warns_after_the_clocks_were_ahead`. What is left shows in `the_clusters_time_is_right_as_soon_as_every_clock_is`, which is expected to fail.

# After most clocks were ahead, the cluster's time stayed ahead

Bug: SE3

Found by: the independent test of the operator's tools at `8c198bde`.

Open: If most nodes' clocks have been ahead, the cluster's time stays ahead, so messages and credentials from before then expire early, and so do new invitations; `admin status` warns.

**How it showed.** Two clocks of three were ten days ahead for three seconds. The cluster's lead never shrank, `invite` made codes that had expired, and `admin status` was silent. Phones said that their clocks were behind the relays'.

**Cause.** A node whose clock is behind its logs votes for the logs' time plus what has elapsed. Once all did so they agreed, and real time never caught up. `invite` dated by the operator's clock.

**Tried,** in `32bc4117` and `e2c6bc13`. The time ran at half speed until the clocks had caught up, and `invite` dated by it. That worked, but revived a revoked phone and dropped edits ([HE1](he1-slowing-the-time-broke-three-things.md)), so it was undone.
Setting the logs' time back was not tried: retention, proofs of rollbacks and counts of the nodes all rely on its order.

`status` now warns while the cluster's time is a minute or more ahead of most clocks.

**Tests.** `status_warns_after_the_clocks_were_ahead`. `the_clusters_time_is_right_as_soon_as_every_clock_is` is expected to fail.

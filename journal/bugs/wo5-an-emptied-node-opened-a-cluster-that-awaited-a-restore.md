# An emptied node opened a cluster that awaited a restore

Bug: WO5

Found by: the independent test of the operator's tools, after the fixes that followed `598afa08`.

**How it showed.** While a cluster awaited its restore, one node's disk was changed as the guide says. All ten phones were then served, as were eight that had been revoked before the backup, and the restore was refused for good.

**Cause.** The wait was a file on each node, and in no log. A node without it enrolled a device, and one account opened every other node.

**Fix.** Each shard's leader logs the wait, as a restore's first step with a fixed word for the backup's hash, so no format changes. Asking peers was rejected, as the wait would end once the last node with the file was down or emptied.

**Cost.** Deleting the file no longer ends the wait, as that looks just like an emptied disk. The cluster is empty, so the operator founds it again instead.

**Limit.** Nothing is logged before version 7, or in the first moments of a cluster that is founded with the file missing on some node.

**Tests.** `a_node_that_was_never_told_to_await_a_restore_learns_that_from_the_log`, and [the first case](../../audit/bugs/pilot/wo5_an_emptied_node_opens_a_cluster_that_awaits_a_restore.py).

# A snapshot of over 1 GiB could not be sent

Bug: N83

Found by: not recorded.

**How it showed.** A lane was given a snapshot of one byte over 1 GiB, and its receiver called the first frame malformed. Between nodes that closes the connection, and the leader then sends the same snapshot again.
So a node that was new, emptied or far behind would never have caught up with that shard, or served. [A month of the full population](../decisions/a-month-of-churn.md) takes 3.6 GB, so a cluster with few shards could come to that.

**Cause.** A receiver refused any batch over 1 GiB, and nothing keeps a shard's state below that.

**Fix.** The figure now limits only what is reserved on the word of a batch's first frame. Beyond it the buffer grows as the pieces come.

**Cost.** Growing that buffer may copy it, on the thread that applies the logs. A peer can make a node hold as much as it really sends, where it could make it hold 1 GiB on each lane.

**Test.** `a_snapshot_of_over_a_gibibyte_arrives` fails without the fix. It tries the lane alone: no whole cluster has been run with so large a shard.

**Independent check.** By reading, no other limit on a snapshot's size was found in the lane or the snapshot files.

# A node that cannot write fragments is counted as spare

Bug: N195

Found by: an independent tester of the fix of N168.

Open: A relay that has room and can write its log, but cannot write to its archive's folder, is still counted as spare, so `hawser admin status` can say that writes will outlast a loss which in fact stops files, and then messages once the archive's backlog is full; nothing is lost.

**How it showed.** On three real relays, one's `data/archive` was made read-only. It stayed ready, `hawser admin status` said that writes would go on if one more node was lost, and `hawser_spare_nodes` was 1.
Another node was killed. A file of 1 KB could then not be sent while status still exited with 0, and messages stopped once the backlog was full. That breaks promises D30 and D18.
The count of disk faults did rise, which is what `HawserDiskFailing` watches. [N168's fix](n168-a-full-node-was-counted-as-spare.md) did not cause this.

**Cause, by reading.** `Status::spare_for_writes` and `spare_in_next_list` go by a node's free space, and not by whether its writes of fragments succeed.

**Why it is open.** No fix was tried, for lack of time. Nodes would probably have to tell each other that their writes are failing, as they do their free space.

**Test.** `a_node_that_cannot_write_fragments_is_not_counted_as_spare` is expected to fail. It checks the metric, and does not go on to kill a node.

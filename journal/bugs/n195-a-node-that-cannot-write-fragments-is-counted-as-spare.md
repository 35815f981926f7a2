# A node that cannot write fragments is counted as spare

Bug: N195

Found by: an independent tester of the fix of N168.

Fixed by the trial write below.

**How it showed.** On three real relays, one's `data/archive` was made read-only. It stayed ready, `hawser admin status` said that writes would go on if one more node was lost, and `hawser_spare_nodes` was 1.
Another node was killed. A file of 1 KB could then not be sent while status still exited with 0, and messages stopped once the backlog was full. That breaks promises D30 and D18.
The count of disk faults did rise, which is what `HawserDiskFailing` watches. [N168's fix](n168-a-full-node-was-counted-as-spare.md) did not cause this.

**Cause, by reading.** `Status::spare_for_writes` and `spare_in_next_list` went by a node's free space, and not by whether its writes of fragments succeed.

**Fix.** Every two seconds a relay writes, syncs, renames and deletes a small file in its archive's `incoming` folder, as it does a fragment. While that fails on a disk with room, the report of its
free space says `unwritable`. Such a node is not counted as spare, status names it, and `HawserDiskFailing` fires. If only a minority can then store fragments, status says that writes have stopped.

**Rejected.** Reporting no free space, as for a log that cannot be written, needs no new field. But status would call the disks full and advise enlarging them, and with a majority unwritable the cluster would at once
refuse messages and even removals' commits, which the log can still take. Going by real writes alone would say nothing while nothing is archived, and would not notice a repair.

**Cost.** Two syncs every two seconds, on a thread of their own. The trial does not see a fault in only one folder of fragments, or a sync that hangs. The count of disk faults and the report of a slow disk are for those.

**Test.** `a_node_that_cannot_write_fragments_is_not_counted_as_spare`, which now goes on to kill a node, and then mends the folder.

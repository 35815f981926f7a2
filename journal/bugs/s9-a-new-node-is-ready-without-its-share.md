# A new node was ready before it held any history

Bug: S9
Found by: the independent test of the operator's tools at `414cbc76`

A second node was added to a cluster of one. `add` returned and `/readyz` passed within seconds, so the first node's disk was changed, as the guide says. A member then read 255 of 500 messages.

**Cause.** A change was completed as soon as history outlasted a minority of the next list, and a minority of two is none. A new node owes nothing when it starts, as it has no slot yet, so nothing else held it back.
On larger clusters this cost one node of margin. The same arithmetic let two nodes call a file stored while only one had it.

**Fix.** No change is completed until every joining node holds its fragments of every layout. And a segment or file is stored only once two nodes hold it, if two could take it when it was planned.

We did not keep the node unready after the change. It would then count towards the majority for hours, with no vote.

**Cost.** `add` and `replace` always take one rebuild, and a dead node that is being replaced keeps its vote for that long. On two nodes, a file waits for the slower.

**Test.** `a_second_node_joins_only_once_it_could_do_without_the_first`, `a_node_joins_only_with_its_share_though_the_others_outlast_a_minority_without_it` and `either_of_two_disks_can_be_changed_as_soon_as_a_blob_is_stored`.

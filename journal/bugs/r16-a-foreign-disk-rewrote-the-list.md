# Another founding's disk rewrote the list of nodes

Bug: R16

Found by: the independent review of `48cb672` (consensus).

**How it showed.** One node was restored from an earlier founding of the same federation, whose list had a higher version. A healthy
node was then struck off as dead on the sound leader.

**Cause.** Lists spread by gossip and were compared by version alone. Only the logs had a lineage.

**Fix.** The list carries a lineage of its own, drawn at the founding, and a node takes up only later versions of the same lineage. A leader
logs no other. An emptied node has no lineage and believes the first list that it hears, but the list in the log that it then follows replaces a foreign one.

**Cost.** The list is about nine bytes longer, so the peers' protocol and the log's format each have a new version.

**Tests.** `another_clusters_disk_does_not_change_the_list_of_nodes`. `another_nodes_directory_is_refused_and_left_alone` expects the new format's number, and was checked independently: nothing else in it changed.

**A foreign list that has struck off the sound nodes.** An emptied node that heard such a list first dialled no leader. Worse, it and the foreign node then resumed the
*other* cluster's log by themselves, as two nodes of five. The sound nodes [offer their list](r3-restored-founders-formed-a-second-cluster.md) to both. A node with no log now
links with the configured nodes that offer another lineage, and no node starts cold while those outnumber its own list's members. Status then names them as another cluster's.
Nodes that nobody can reach as they start are the case that R3 leaves open. The test is `an_emptied_node_that_first_hears_another_clusters_list_rejoins_its_own`.

# A region that restarted under load never regained its votes

Bug: N51

Found by: a run on 40 machines at the peak's rate; by whom is not recorded.

**How it showed.** On 40 machines at the peak's rate, a node never got its vote back after a region's power cut, and [one cause](n6-one-node-took-a-whole-regions-shards.md) was removed.
The log's simulator now has bottlenecks. Nine nodes were offered 3 MB/s, and a region lost power for 10 s. Where the links carried 110% of the load or more, it had its votes back in 2 to 111 s.
Where they carried 90% or less, it had not in two minutes, whether the bottleneck was the region's way in, each node's way in, or each leader's way out.
The loss of a second region then stopped the cluster for good, though two regions of three were running.

**Cause.** A replica was given its node's vote only while it was within an election timeout of the end of the log, and only while a quorum was too. The other regions commit
without it, so nothing slows the load for it, and it never draws level.

**Fix.** It gets the vote once it has reached where the log ended on its arrival, and its node holds its share of history. Both goals are fixed, so load adds nothing to them. The id that it replaces
is dead, so this costs no quorum. It is then a slow voter like any other: if its vote is needed, commits go at its pace, and the backlog waits with the senders. A change of the list still waits until a majority of the new one keeps up.

**Cost.** None that was seen. A node still takes no devices until it is level, and with links that are too thin for the load that is only once the load falls. Leaders do not slow down for it,
since one slow node could then hold up the whole cluster. In the runs above every node was level within 44 s of the load's end, and nothing was lost.

**Tests.** `a_region_regains_its_votes_though_its_way_in_is_too_thin_for_the_load` and `a_region_regains_its_votes_though_every_leaders_way_out_is_too_thin_for_the_load` fail without the fix.
They try the log alone, without the archive's repair or devices. The run on 40 machines has not been repeated.

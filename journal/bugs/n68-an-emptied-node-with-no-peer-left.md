# An emptied node whose configured peers have all gone never rejoins

Bug: N68

Found by: a soak of the simulator with harsher faults; by whom is not recorded.

Fixed by [saving the members outside the data directory](../decisions/old-lists-expire.md).

**How it shows.** In seed 208988268470158, with `HAWSER_HARSH=witness,members,replace,calloff,long,pounce`, a node was emptied, and both of its configured peers were replaced before it had a log. It waits for them for good.

**Cause.** The others do offer it their list. But a node with no list knows of no removals, so it cannot tell them from a removed node whose key was thrown away.

**Why it was not fixed at first.** It used to believe such callers, and a removed node's key could then [strike the sound nodes off](r3-restored-founders-formed-a-second-cluster.md) after a power cut.
Believing them only after a wait would reopen that for a longer power cut. A list that the operator's key had signed would do, but lists are not signed.
Following such a caller only as a learner is no safer: the node would take up the caller's list, and pass it on to the sound nodes when they returned.

**Cost.** None. The guide says which file to give an emptied node.

**Tests.** `an_emptied_node_whose_configured_peers_have_all_gone_rejoins` fails without the fix. `an_emptied_node_whose_first_peers_have_all_gone_rejoins_if_it_is_told_of_the_new_ones` shows the remedy.

# A node that was catching up took an old list's clocks for a majority

Bug: N67

Found by: a soak of the simulator with harsher faults; by whom is not recorded.

**How it showed.** In seed 208988268469788, with `HAWSER_HARSH=witness,members,replace,calloff,long,pounce`, a joiner installed a snapshot from when the cluster had one node. That node's clock was
40 days ahead, and the joiner believed it. A restarted node did the same with its own clock while it replayed a log that began when it was alone.

**Cause.** The time is agreed by a majority of shard 0's voters, and a node took those from as far as it had applied. The clocks are reviewed at each heartbeat. A process that
[keeps its votes](r21-a-restart-stops-a-bare-majority.md) can be elected sooner than that, and could then have dated an entry by the wrong time, which expires history. That last step was not reproduced.

**Fix.** While a node's voters are from before the newest list that it knows of, it needs a majority of that list as well. A node that is on no list that it knows of agrees on no time.

**Cost.** None that was seen. An emptied member may still believe an old snapshot's voters until a peer sends it the list, but it has no vote and serves nobody until it has caught up.

**Tests.** `a_node_that_replays_its_log_does_not_go_by_the_clocks_of_an_earlier_list` and `a_joiner_does_not_go_by_the_clocks_of_a_snapshots_list` each fail without their half of the fix. The seed passes.

Checked independently, by reading: a node learns its log's newest committed list before it replays anything, so no earlier list's clocks suffice. No fault was found beyond the emptied member above.

By reading, that member breaks no promise. History expires only by an entry in the log, which a node with no vote cannot propose. It tells its peers its own clock and not the agreed time, and the first majority of the true list that it hears replaces the wrong time, even with an earlier one.

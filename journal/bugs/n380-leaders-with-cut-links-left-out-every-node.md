# Leaders that had each lost some links left out every node

Bug: N380

Found by: `audit/promises/regions.py cut_links`, on fifteen real relays. Six lost a third of their links, and a sender waited until they healed.

**Cause.** A node serves only while it hears every shard's leader, and a leader stays while it has a majority. Several leaders that lose different links can so leave out most nodes, or all.
[N36](n36-two-leaders-were-cut-from-each-other.md) has a stalled leader hand over after 15 s, but only to a node that serves, and there may be none. If there was one, the old leader caught up,
was given its shards back, and the stall began again. Those rules are older than forwarding and the consensus thread.

**Fix.** A node heartbeat carries its sender's *degree*: how many other voters it is in touch with. A node is unfit to lead once at least half of those have had a degree higher by two or more for 15 s
([`connectivity.rs`](../../crates/cluster/src/connectivity.rs)). It hands over to a node of higher degree, whether or not that serves. Degrees rise with each such handover, so they end.

**Measured.** The simulator, with fifteen relays, 24 phones and twelve random cuts of each kind. Every phone sends 4 s after the cut, and fifteen times more. The scene is in `7d999552`.

| Six relays lose | Stalled for over a minute | Stalled again, for 8 to 17 s | Longest first wait after the fix | Longest later wait after it |
|---|---|---|---|---|
| Their own regions | 2 before, 0 after | 8 before, 2 after | 15 s | 17 s |
| A third of their links | 0 | 3 before, 0 after | 18 s | 3 s |

With their links to the other regions cut they have no majority, and no send waited over 1 s before the fix.

**Not chosen.**

- A shorter wait. Overload also drops links for seconds, and a handover would add to it. That has not been measured.
  With eight election timeouts (`5e61f51f`), the scenes of nine nodes served again within 9 s. But `two_regions_cut_from_each_other_leave_the_serving_to_the_third` then failed, so it was removed.
- A margin of one. No cut then stalled twice, but one half-cut follower unseated a sound leader, which `a_flapping_or_half_cut_follower_unseats_nobody` forbids.
- Yielding to any one node of higher degree. A node that only one other can reach would then draw every shard to that one.

**A second fix** took a part of each of the first two.

- A node is unfit if half of its peers have any higher degree, and one of them by two. One lost link still unseats nobody. With six of fifteen cut from their regions, most nodes now go on serving.
- It waits 4 s, and not 15, while most nodes do not serve. A needless handover then has little to spoil. Nine nodes of which none served do so again within 7 s.

In one run of `regions.py cut_links` on a shared machine (seed 456188139), the longest burst then took 10.9 s. Other seeds had taken 16 to 18 s before.

**A third fix.** If every node had the same degree, none gave way, and sends stalled until the links healed. A heartbeat now has a checksum of the voters that its sender hears. If a leader's has been steady for 8 s, and is unlike most of its peers',
and most of those do not serve, it passes its shards towards shard 0's leader. Any two majorities meet, so that takes two handovers at most. The majority that hears that one node then serves. The cost is that one node leads everything until the links heal.

**A fourth fix.** The long wait was for overload, which makes echoes late. A cut link brings none. So the wait is now three election timeouts, or 1.8 s, if no lost link has brought an echo for as long.
With twenty seeds, all the other nodes served within 5 s of a leader's losing its own region. The cost is that links which are cut for only three seconds now move shards. This was not run on real relays.

**A fifth fix.** If no node was better connected than another, the shards gathered only after 8 s, and a node served after 9.8 s. The fourth fix's sign alone would not do, as dead nodes are silent too. An overload after a region's loss could then put every shard on one node.
But a node that has lost only dead nodes has the highest degree there is, and the same circle as every peer of that degree. So if no peer's degree is lower than its own, and their circles differ, it has lost a live node, and silence shows that to be a cut.
The wait is then three election timeouts too. This was not run on real relays.

**Tried: tunnels.** A third node carries the frames of a cut link, under the lanes, and degrees and gathering go. In the cluster's simulator every node then served from 2 s after each of these cuts, also where each had lost half of its links.
It is not merged. Five tests stage their scenes by cutting or narrowing one link, which it goes round, and one of [N470](n470-a-shards-catch-up-is-starved.md)'s seeds failed with the new trace.

**Tests.** `scenarios::cut_links::`, among them `some_node_serves_within_five_seconds_although_each_has_lost_half_of_its_links`.
`two_regions_cut_from_each_other_leave_the_serving_to_the_third` demanded that those two stay out for eight seconds. It now demands that they do so while either leads a shard, and that all serve by the end.

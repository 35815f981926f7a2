# One cut link can stop a cold start

Bug: ED4

Found by: the independent test of the fixes at `2cdb0b93`.

**How it showed.** Of five relays, two could not reach each other. `resume` exited with 5, two of six shards had a leader, and status suggested declaring a running node dead.

**Cause.** A shard's candidate must hear every node, and is chosen whatever it hears. FD2's fix covers only links between other nodes.

**Tried.** Nodes with equal logs took turns to stand, so that one which hears all did. That ended the idle cluster's wait, but not that of a shard whose last leader alone has the longest log. The fix replaced it.

**Fix.** After 2.4 s without a leader, a replica that waits for a cold start also sends its reports and requests for an unreachable member [through a third](../../crates/cluster/src/replica/detour.rs).
The ballot's rules are the same: every node pledges, and the best log leads. Nothing of Raft's goes that way. A candidate that is more than two links from some node still waits for it, as for one that is down ([R21](r21-a-restart-stops-a-bare-majority.md)).

**Cost.** Version 17 of the peers' protocol. While a cold start waits, each replica sends one more report a heartbeat for each missing node. A member is believed on what an unreachable one has said, so a captured relay can now speak for a missing node in a cold start.

**Tests.** `a_cold_start_ends_although_the_best_placed_node_has_lost_a_link` and `a_cold_start_ends_although_the_only_node_with_the_best_log_has_lost_a_link`.
[`ed4_fd2_remains_on_default_shards.py`](../../audit/bugs/votes/ed4_fd2_remains_on_default_shards.py) has real relays.

# Only readiness waits for a node's history

**The problem.** An emptied node neither voted nor served until its share of history was rebuilt, which for Harborline was 23 hours by arithmetic. For that long the cluster could spare one node fewer for writes, and a second fault could stop it.
One flag gated voting, serving and readiness. The loss that [made it so](ready-means-repaired.md) came from readiness alone: Raft never rests on fragments, a reader fetches what its node lacks, and the archive counts only nodes that hold a fragment.

| Option | Verdict |
|---|---|
| Each shard's leader logs a waiver for a node that history can do without, and the node is then ready | Not built. It needs a new entry, a rule that orders waivers, and a rebuild behind a node that calls itself ready. It gains only an earlier `/readyz`, and beyond the slack it needs the next option anyway. |
| **Vote and serve once the logs are current, and hold down only readiness** | Chosen. It deletes the flag from the cluster, its reports and its cold start. |

That option was once turned down because "may one more be lost?" would have two answers. It has two, and `admin status` already gave both: one for writes and one for history.
`/readyz`, `status.ready`, `admin wait` and `admin add` mean what they did. `status.serving` and `hawser_serving` are new. A node still waits for its arrival to be logged before it takes devices, so that it can judge their cursors.

**Cost.** A balancer that goes by `/readyz` sends the node no new devices during its rebuild, though devices that dial it are served. Disks are still changed one at a time.

**Tests.** `an_emptied_node_votes_and_serves_all_history_before_it_is_ready`, on real relays. The simulator still takes the next minority's disks the moment that a node is ready, and catches a readiness that comes early.

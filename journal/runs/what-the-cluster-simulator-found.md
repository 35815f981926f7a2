# Simulate the cluster with few kinds of fault a run, and demand that it recovers

## The choice

Each seed draws a cluster of 1 to 40 nodes, about half of sixteen kinds of fault, and a pace. The only limit is the
promise's: at most a minority damaged at once. After 25 simulated seconds the faults stop, and every member must serve the
whole history with no help. Each leader's entries carry the hash that it expects them to follow, so the checker also sees an
entry dropped or slipped in beneath a leader, which is what the gate relies on.

## What it found

No fork and no loss. Every bug was one of liveness, and only the demand to recover showed it.

| Seen | Bug | Fix |
|---|---|---|
| 1 seed in 300 | A late report from a node's dead id displaced its living one, which got heartbeats but no entries, and so never complained. | Whichever id answered last is the follower. |
| 1 in 300 | A far follower was sent snapshots for ever: each was trimmed past before it arrived. | A leader puts off trimming, for up to 30 s, for a follower that is catching up. |
| 24 in 9,700 | A node that had pledged to the founding, and then missed its first entry, counted as emptied. One real loss then held up a cold start. | Such a pledge marks the disk as whole. |
| 2 in some thousands | The status showed a removed node without votes before that was on disk. It was switched off, the power failed, and the cold start waited for it. | The status goes by the durable commit index. |

The last three have scenarios of their own. The first has none: it needs a duplicate frame from before a restart, and is
left to the random runs.

## Seeing it fail

A disk that answers before it syncs broke a promise in 10 of 30 runs.

A node that keeps its old id failed 33 of 100 runs, but not as I had expected. A living leader nearly always reaches the
impostor first, and `raft` asserts that it has forgotten entries; the checker never got to see a fork. So that sweep now
looks for the assertion, and a scenario arranges for the vote to come first, where the checker does report lost entries. My
first way of planting it, reusing the node's seed, planted almost nothing, since a cold start draws new ids.

## What it cannot see

The real files and sockets, a write torn within its record, and a majority damaged at once. Its links also hold no queue,
so it says nothing of bandwidth.

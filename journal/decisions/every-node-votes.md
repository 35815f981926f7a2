# Every node votes in every shard, on an unmodified Raft whose clock we keep

## The problem

An acknowledged entry must survive *any* minority: 19 of 40 nodes, gone for good. By the earlier design study, shards
of three or five replicas lose data in 100% and 99% of such draws. Whatever the scheme, 20 other nodes must hold
something before the acknowledgement. The same study dropped a three-replica log with an erasure-coded parity log: it
sent a third of the bytes, but forked or lost data in 8-10% of hostile runs until nine more rules were added.

So each shard is one Raft group of all the nodes. That left the question of what 40 voters in 40 shards cost.

## The choice

`raft` 0.7 and `raft-engine`, unpatched, used for log matching, votes and commitment and for nothing else:

| Raft's own way | Ours | Why |
|---|---|---|
| Ticks, and a random timeout from the thread's generator | Never ticked; see [standing in turn](candidates-stand-in-turn.md) | A seed must replay, and home must come first |
| An append to every follower for every proposal | `Storage::entries` says "later" until a follower's frame is due | One append a follower a tick, without `batch_append`, which can commit an entry that only the leader holds |
| An empty append, and its answer, to announce a commit | A notice of about 7 bytes, with no answer | Followers push to devices, so each must hear at once |
| Learners through the log | The leader adds them to its tracker by itself | They count for nothing, and a restart costs two entries instead of three |
| Snapshots as a state of the follower's progress | Sent on a second connection; Raft sees only the result | Nothing to get stuck in, and no delay to the log |

All shards share one log file and one sync. Entries are read back from it when they have left a small cache, so a minute
of peak traffic need not fit in memory.

## Measured

`cargo run --release -p hawser-cluster --example throughput -- NODES RATE 4`, without link-time optimisation: real TLS
and syncs, one shard a node, 300-byte entries, no added delay. One run each, on a 32-core machine that was busy with
other work. Waits are from proposing to applying, on every node.

| Nodes | Entries/s, to every node | p50 | p99 | Cores a node |
|---|---|---|---|---|
| 9 | 5,000 | 10.2 ms | 17.2 ms | 0.18 |
| 9 | 150,000 | 11.3 ms | 25.8 ms | 0.40 |
| 40 | none | | | 0.028 |

Thirty times the entries cost twice the CPU: frames and syncs are the price, not entries.

## Not done

The five-replica alternative was not built, so the promise has no measured price. Forty nodes at the peak rate need
forty machines. Each entry still crosses the wide area once for every remote node.

# The leader sends to every node itself, and every node votes

Large entries are now [forwarded inside each region](regions-forward-the-log.md). Every node still votes.

## The problem

Sent straight to each follower, a byte crosses the wide area once for every distant node. And every node syncs
and acknowledges every shard, where five replicas are usual. We built both alternatives, to see what we pay.

- **Forwarding.** Appends and commit notices cross to a region once, and one node there passes them on.
  Acknowledgements come straight back.
- **Five replicas.** Three of five chosen nodes commit an entry. The others still take the log, as they feed
  their devices from it, but sync and answer only ten times a second. Elections were left as they are, so this
  prices the design and is not a safe form of it.

Both are in `ed9d95d`, behind `HAWSER_TRIAL`, and were removed in `a31c087`.

## Measured

21 relays on one quiet 32-core VM, for 10 s, one run each:

```toml
seed = 5
duration_s = 10
cluster = { nodes = [7, 7, 7], client_rtt_ms = 40 }
population = { devices = 3000, groups = 600, size_median = 8, size_sigma = 0.5, online = 0.8 }
traffic = { rate = 6000 }
```

| For each node | Straight, all vote | Forwarding | Five replicas |
|---|---|---|---|
| Wide-area bytes | 1.72 MB/s | **0.38 MB/s** | 1.70 MB/s |
| Wide-area packets | 4,100/s | 2,080/s | 3,280/s |
| Writes by the node thread, nearly all frames | 6,200/s | 5,240/s | 5,360/s |
| Syncs, about | 340/s | 380/s | 180/s |
| Relay CPU-seconds, all nodes | 82.9 | 79.0 | 70.4 |
| Excess p50, p99 | 13.6, 22.8 ms | 13.9, 20.7 ms | 11.7, 18.2 ms |
| Excess p99, one node paused for 5 s | **42 ms** | 511 ms | |
| Longest stall in that run | 1.26 s | 1.41 s | |

On harbor-day's nine nodes, five replicas gave the same 38.5 CPU-seconds in 10 s, and a p99 of 20.0 ms against 21.5.

## The choice

**Straight.** Forwarding sends less than a quarter of the wide-area bytes, and its extra hop costs nothing that we
could measure. But a forwarder that falls silent starves its whole region of those shards until it is missed, so one
paused node delays seven nodes' devices. The p99 comes first. Where wide-area traffic is billed by the byte the
answer may differ; forwarding would then need a quick fall-back to the straight path, which we did not build.

**Everyone votes.** Surviving any minority costs nothing measurable at nine nodes, and 18% more CPU and 5 ms at
21 nodes that do little but replicate. Most of the cost is in getting the log to every node, and fan-out needs that anyway.

# What the bug fixes cost in speed

`workloads/harbor-day.toml` ran on release builds of `48cb672`, before [the fixes](README.md#bugs), and of `a2c916f`, after most of them. The runs
alternated on one 32-core VM that ran nothing else. Its host was busy, and withheld 485 to 786 CPU-seconds from each run, so these figures cannot be
compared with those in [the guide](../docs/performance.md). Every promise held in all six runs.

| Run | Commit | Excess p50 | Excess p99 | Relays' CPU | Deliveries a CPU-second | Longest removal | Clients' CPU |
|---|---|---|---|---|---|---|---|
| 1 | `48cb672` | 16.4 ms | 39.7 ms | 339.0 s | 24,693 | 481 ms | 468 s |
| 2 | `a2c916f` | 14.3 ms | 37.4 ms | 339.8 s | 24,634 | 485 ms | 492 s |
| 3 | `48cb672` | 13.0 ms | 32.6 ms | 323.8 s | 25,860 | 483 ms | 455 s |
| 4 | `a2c916f` | 13.8 ms | 34.8 ms | 335.9 s | 24,916 | 489 ms | 487 s |
| 5 | `48cb672` | 11.4 ms | 34.6 ms | 309.7 s | 27,030 | 463 ms | 443 s |
| 6 | `a2c916f` | 13.0 ms | 31.9 ms | 336.9 s | 24,847 | 483 ms | 492 s |

Latency did not measurably change. The relays' median CPU is 4% higher, which is within the earlier commit's range, although it was higher in each pair.
The clients' CPU is 8% higher, and the ranges do not overlap. Each commit ran its own load generator, so we cannot say how much of that is the device's.

Each bug's own entry has its cost in availability, formats and protocol. The largest are [R1's](r1-cut-off-nodes-were-written-off.md), by which messages wait once
dead nodes have filled the disks, and [R3's](r3-restored-founders-formed-a-second-cluster.md), by which a cold start takes 1.8 s longer.

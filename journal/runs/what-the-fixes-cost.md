# What the bug fixes cost in speed

`workloads/harbor-day.toml` ran on release builds of `48cb672`, before [the fixes](../README.md#bugs), and of `a2c916f`, after most of them. The runs
alternated on one 32-core VM that ran nothing else. Its host was busy, and withheld 485 to 786 CPU-seconds from each run, so these figures cannot be
compared with those in [the guide](../../docs/performance.md). Every promise held in all six runs.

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

Each bug's own entry has its cost in availability, formats and protocol. The largest are [R1's](../bugs/r1-cut-off-nodes-were-written-off.md), by which messages wait once
dead nodes have filled the disks, and [R3's](../bugs/r3-restored-founders-formed-a-second-cluster.md), by which a cold start takes 1.8 s longer.

## After the later fixes

The same workload ran on release builds of `48cb672` and `ca051e1`, alternately and with no warm-up run, on another 32-core VM that ran nothing else. Its host
was much quieter, so these figures cannot be compared with those above. *Stolen* is the CPU-seconds that it withheld. Fixes after `ca051e1` were not measured.

| Run | Commit | Stolen | Excess p50 | Excess p99 | Relays' CPU | Deliveries a CPU-second | Longest removal | Clients' CPU |
|---|---|---|---|---|---|---|---|---|
| 1 | `48cb672` | 50 | 7.9 ms | 18.5 ms | 271.1 s | 30,890 | 462 ms | 404 s |
| 2 | `ca051e1` | 4 | 8.0 ms | 17.0 ms | 272.1 s | 30,768 | 470 ms | 445 s |
| 3 | `48cb672` | 17 | 7.9 ms | 16.8 ms | 268.9 s | 31,140 | 468 ms | 401 s |
| 4 | `ca051e1` | 2 | 7.8 ms | 17.0 ms | 264.7 s | 31,630 | 463 ms | 434 s |
| 5 | `48cb672` | 4 | 7.6 ms | 15.4 ms | 260.4 s | 32,157 | 466 ms | 387 s |
| 6 | `ca051e1` | 9 | 8.0 ms | 17.6 ms | 271.0 s | 30,889 | 463 ms | 444 s |

Every promise held in all six runs, and each met the goals for excess p99 (40 ms overall, and 100 ms in each size class) and for removals (1 s).
Both commits miss [the guide's](../../docs/performance.md) goal of half the baseline's relay CPU, which was 362 s on another VM. The longest catch-up took 72 s in
every run of both commits, against a p99 under 200 ms, and we did not look into why.

The medians of overall excess and of the relays' CPU are within the earlier commit's ranges, although the host withheld more from that commit's runs. In groups of
over 1,000, the excess p99 was 20.1 to 33.8 ms, against 17.3 to 23.4 ms before. The clients' median CPU is 11% higher, and the ranges do not overlap.
Each commit again ran its own load generator, so we cannot say how much of that is the device's. The workload has no node failures and no poisoned commits,
so it does not show what the fixes cost during those.

## After the second search for bugs

The same again, on release builds of `48cb672` and `51231dd`, which has [the limit on a leader's log](../bugs/n106-a-surge-put-every-relay-out-of-touch.md) and the copy of each page of history. *Waited* is the
CPU-seconds for which the VM waited for its host. Fixes after `51231dd` were not measured.

| Run | Commit | Waited | Excess p50 | Excess p99 | Relays' CPU | Deliveries a CPU-second | Clients' CPU |
|---|---|---|---|---|---|---|---|
| 1 | `48cb672` | 988 | 9.0 ms | 540 ms | 265.4 s | 31,360 | 409 s |
| 2 | `51231dd` | 1,829 | 190 ms | 1,740 ms | 221.1 s | 37,840 | 447 s |
| 3 | `48cb672` | 22 | 7.8 ms | 16.5 ms | 256.1 s | 32,692 | 383 s |
| 4 | `51231dd` | 18 | 8.0 ms | 17.3 ms | 263.9 s | 31,730 | 428 s |
| 5 | `48cb672` | 120 | 8.6 ms | 73.1 ms | 286.0 s | 29,272 | 422 s |
| 6 | `51231dd` | 12 | 8.1 ms | 20.3 ms | 267.7 s | 31,271 | 435 s |

Every promise held in all six runs. The three in which the VM waited most missed the goal of 40 ms, so only runs 3 and 4 can be compared closely.
There the fixes add 0.8 ms at p99, 3% to the relays' CPU and 12% to the clients'.

## After the third search for bugs

The same again, on release builds of `48cb672` and `bb1bfd8c`. The few fixes after that commit are to the command line, queued names, links and drained nodes, and were not measured.

| Run | Commit | Waited | Excess p50 | Excess p99 | Relays' CPU | Deliveries a CPU-second | Longest removal | Clients' CPU |
|---|---|---|---|---|---|---|---|---|
| 1 | `48cb672` | 43 | 7.9 ms | 18.9 ms | 274.8 s | 30,474 | 463 ms | 408 s |
| 2 | `bb1bfd8c` | 6 | 8.0 ms | 16.7 ms | 272.6 s | 30,716 | 468 ms | 443 s |
| 3 | `48cb672` | 3 | 7.6 ms | 15.4 ms | 261.7 s | 31,989 | 465 ms | 390 s |
| 4 | `bb1bfd8c` | 2 | 7.8 ms | 16.1 ms | 265.9 s | 31,483 | 461 ms | 434 s |
| 5 | `48cb672` | 6 | 7.6 ms | 15.9 ms | 260.7 s | 32,121 | 463 ms | 390 s |
| 6 | `bb1bfd8c` | 6 | 8.6 ms | 22.3 ms | 299.5 s | 27,945 | 467 ms | 480 s |

Every promise held in all six runs. By the medians, the fixes add 0.8 ms at p99, 4% to the relays' CPU and 14% to the clients'. Only the clients' ranges do not overlap. We do not know why run 6 was slower.

## The rules, migrations and push of 0.2.0

`harbor-day` on an otherwise idle 32-core AMD EPYC, built with `--profile bench`, in alternating runs. Every promise held in each, and the phones were at most 1.5 ms late to act at p99. No device subscribed to push.

| | `a4df72f` | `edd6a25` |
|---|---|---|
| Excess p99, ms | 18.6, 18.0, 17.2 | 16.3, 18.0, 17.1 |
| Relays' CPU, s | 275, 281, 271 | 264, 280, 270 |
| Deliveries a CPU-second | 30,495, 29,830, 30,840 | 31,716, 29,891, 31,008 |
| Clients' CPU, s | 459, 471, 455 | 444, 469, 452 |
| Catching up at p99, ms | 198, 197, 195 | 194, 196, 195 |

The ranges overlap, so the changes show no cost here. The longest catch-up fell from 71.7 s to 0.43 s only because [waits now leave out time offline](../decisions/waits-leave-out-time-offline.md).
The load generator's devices have no store, so they do not fetch commits ahead, and that cost is not in these figures.

## The fixes after 414cbc76

`harbor-day` over WebSocket, alternately and with no warm-up run, on an otherwise idle 32-core AMD EPYC. Each commit was built with `--profile bench`, and ran its own load generator. Every promise held in all six runs.

| Run | Commit | Waited | Excess p50 | Excess p99 | Relays' CPU | Deliveries a CPU-second | Join p50 | Longest removal | Clients' CPU |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `414cbc76` | 32 | 8.5 ms | 20.0 ms | 336.9 s | 24,844 | 371 ms | 467 ms | 558 s |
| 2 | `95ca3a0f` | 5 | 82.9 ms | 102 ms | 380.5 s | 21,991 | 880 ms | 544 ms | 636 s |
| 3 | `414cbc76` | 3 | 8.3 ms | 16.8 ms | 325.9 s | 25,685 | 374 ms | 469 ms | 543 s |
| 4 | `95ca3a0f` | 10 | 83.1 ms | 103 ms | 386.9 s | 21,626 | 857 ms | 542 ms | 643 s |
| 5 | `414cbc76` | 11 | 8.6 ms | 18.5 ms | 337.5 s | 24,800 | 357 ms | 469 ms | 559 s |
| 6 | `95ca3a0f` | 6 | 82.9 ms | 103 ms | 380.9 s | 21,963 | 872 ms | 540 ms | 637 s |

**A message takes 74 ms longer at the median, and the goal of 100 ms at p99 is now missed,** by up to 59 ms in groups of over 1,000. That is about [one round trip to the nearest region](../decisions/a-majority-confirms-each-batch.md), though we did not measure that fix alone.
By the medians, the relays take 13% more CPU and the clients 14%. The largest relay's memory rose from 996 to 1,163 MB, the log from 71 to 101 MB, and the disks' contents from 2.4 to 4.2 GB. No range overlaps.

## The fixes after 598afa08

`harbor-day` over WebSocket, cut to 30 s with its two events at 10 and 20 s, alternately and with no warm-up run, on an otherwise idle 32-core AMD EPYC. Each commit was built with `--profile bench`, and ran its own load generator. Every promise held in all six runs.

| Run | Commit | Waited | Excess p50 | Excess p99 | Relays' CPU | Deliveries a CPU-second | Clients' CPU |
|---|---|---|---|---|---|---|---|
| 1 | `598afa08` | 117 | 12.8 ms | 48.4 ms | 215.1 s | 17,947 | 369 s |
| 2 | `ed4e775d` | 118 | 12.8 ms | 74.3 ms | 214.5 s | 17,996 | 367 s |
| 3 | `598afa08` | 49 | 11.1 ms | 54.7 ms | 210.2 s | 18,360 | 362 s |
| 4 | `ed4e775d` | 44 | 11.6 ms | 54.5 ms | 213.3 s | 18,101 | 366 s |
| 5 | `598afa08` | 8 | 9.7 ms | 39.7 ms | 187.8 s | 20,559 | 322 s |
| 6 | `ed4e775d` | 1 | 9.9 ms | 24.4 ms | 196.8 s | 19,613 | 339 s |

In all six, the log had 316 bytes a record, and devices were sent 396 to 398 for each that was delivered.

These runs show no cost. The relays' median CPU is 1.5% higher, which is within the earlier commit's range, though it is 4.8% higher in the quietest pair. The p99 follows the host more than the commit.
Neither commit reached the guide's 21 to 23 ms or 23,000 deliveries a CPU-second, which are of runs of the whole minute on a quiet host. So only the two commits can be compared here.

## The whole release after 598afa08

Each table is of alternating runs over WebSocket, with no warm-up run, on a 32-core VM that ran nothing else. Every promise held in each of Hawser's. The later fixes of the release were not measured.

Both of these were built with `--profile bench`, and played the workload as it is. The host withheld under 3 CPU-seconds from each run.

| Run | Commit | Excess p50 | Excess p99 | Relays' CPU | Deliveries a CPU-second | Longest removal | Clients' CPU | On disk |
|---|---|---|---|---|---|---|---|---|
| 1 | `598afa08` | 9.8 ms | 33.7 ms | 384.5 s | 21,758 | 272 ms | 673 s | 3.1 GB |
| 2 | `f1e857bb` | 10.0 ms | 34.8 ms | 389.0 s | 21,507 | 279 ms | 701 s | 3.3 GB |
| 3 | `598afa08` | 9.9 ms | 29.5 ms | 384.8 s | 21,741 | 278 ms | 670 s | 3.1 GB |
| 4 | `f1e857bb` | 10.1 ms | 27.5 ms | 392.8 s | 21,302 | 273 ms | 713 s | 3.4 GB |
| 5 | `598afa08` | 9.7 ms | 24.0 ms | 375.9 s | 22,258 | 275 ms | 661 s | 3.2 GB |
| 6 | `f1e857bb` | 10.0 ms | 36.0 ms | 387.1 s | 21,615 | 270 ms | 699 s | 3.4 GB |

The median p99 rose from 29.5 to 34.8 ms, which is above the earlier commit's range, though the ranges overlap. The relays' median CPU rose by 1%, the clients' by 5%, and the disks' use by 10%.

On another VM, `dabe268` had a release build. `06dce360` had `--profile bench`, and no page loads, names, new days or stores, as the first has none. NATS 2.15.1 had `--peer-streams 72`.
*Stolen* is in CPU-seconds, and was counted for the second and third of each three together.

| Run | Program | Stolen | Excess p50 | Excess p99 | Relays' CPU | Deliveries a CPU-second | On disk |
|---|---|---|---|---|---|---|---|
| 1 | `dabe268` | 24 | 13.4 ms | 25.5 ms | 368.3 s | 22,729 | 2.3 GB |
| 2 | `06dce360` | 13 | 9.8 ms | 24.3 ms | 389.4 s | 21,492 | 3.3 GB |
| 3 | NATS | | 7.0 ms | 28.9 ms | 917.0 s | 9,106 | 0.59 GB |
| 4 | `dabe268` | 8 | 13.3 ms | 24.8 ms | 371.6 s | 22,525 | 2.4 GB |
| 5 | `06dce360` | 877 | 9.8 ms | 23.1 ms | 382.4 s | 21,890 | 3.2 GB |
| 6 | NATS | | 338 ms | 1.30 s | 840.8 s | 9,920 | 0.56 GB |
| 7 | `dabe268` | 826 | 24.1 ms | 61.9 ms | 425.6 s | 19,667 | 2.4 GB |
| 8 | `06dce360` | 1,403 | 29.2 ms | 69.8 ms | 357.0 s | 23,440 | 3.2 GB |
| 9 | NATS | | 125 ms | 437 ms | 930.2 s | 8,988 | 0.58 GB |

Only the first three compare Hawser with NATS fairly, as the host was busy from about the sixth on. There Hawser's p99 is 0.84 of JetStream's, where the goal is 0.5.

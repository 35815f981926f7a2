# The node, its log and each gateway keep a thread of their own

## The problem

A delivery cost 0.72 of the baseline's CPU, against a goal of half. On `harbor-day.toml` the nine relays went to sleep 37,000 times a second:
gateways 14,700, node threads 13,000 and logs 9,200. On a VM each wake-up is an interrupt through the host. A profile put about a
quarter of the time there, 28% in writes to phones, and 15% in the gateways' own code.

Many of those wake-ups only pass work along: gateway to node, node to log, log to node, node to gateway.

## What we built

A *crew* (`54992e1`, removed in `58b4c41`). The node, the log and the gateways were tasks, and as many threads waited in one `epoll`. A thread
that left work for an idle task went on to run it, and woke another only before something long, such as a sync or more than twelve writes.

Runs of 10 or 12 s, on 32-core AMD VMs that ran nothing else. Each pair shared a VM. Every promise held.

| | Own threads | Crew |
|---|---|---|
| harbor-day, relay CPU-seconds | 53.9, 52.1, 54.8 | 50.8, 47.6, 52.4 † |
| Its excess p99 | 15.7, 14.7, 16.6 ms | 15.3, 14.5, 15.9 ms † |
| Its sleeps a second | 37,000 | 31,000 |
| huge-groups, CPU-seconds and p99 | 22.1, 53 ms | 20.3, 50 ms † |
| tiny-groups, CPU-seconds | 52.3, 51.0 | 53.1 † ‡, 53.7 |
| Its p99 | 11.8, 11.6 ms | 15.5 † ‡, 11.7 ms |
| **On four cores**, p99 at 6,000 sends/s | 182 ms ‡ | 93 ms † |
| At 7,000 | 103, 90 ms | 142, 114 § and 346 ‡ ms |
| At 7,500 | 96 ms | 136 ms † |
| An idle connection, by its test | 11.7 KB | 13.8 KB |

† With fat link-time optimisation, against thin (of the three harbor-day runs, only the last). ‡ The first such run on its VM. Those were
often worse, we think because the host had yet to supply their memory. § With gateways that rest sooner.

## The choice

The crew saved 4 to 9% on a machine with cores to spare. But on full cores its p99 was a quarter to a half longer in each of three fair pairs, and
the wait at the peak comes first. So it went. We did not find the cause. We suspect the scheduler: a thread that only runs the node sleeps
often and is favoured when it wakes, and one that has just been a gateway is not.

What stayed is the build. With fat link-time optimisation and one unit of code, full runs took 254, 241 and 246 CPU-seconds, against 254, 257
and 252. The phones' time fell a little too, so some of that 3% may be the host's. A release took about 275 s to build, beside other builds, where it had taken 190 alone.

## Tried on the crew, and left out

One run each, on VMs where like runs differed by up to 7%. None showed a gain that we could tell from that.

| Idea | CPU-seconds | Without |
|---|---|---|
| Sealing sixteen records before writing any | 51.1; 48.9 | 51.9; 48.5 |
| An allocator that never gives memory back, for 60 MB more | 50.4 | 51.9 |
| One thread for both gateways, up to 80 writes | 49.8 | 48.9 |
| `tick_us = 100` and `sync_gap_us = 0` | 46.0 | 48.9, 47.3 |

## What is left

A second of the crew, in an unoptimised build, had 114,000 writes to phones, 12,000 frames between relays, 4,900 wake-ups by phones and 1,800 syncs, each
of which slept about four times. Writes are about half the cost, and merge only if messages wait. Frames and syncs are about a third, and go with the pulse.
**We know no way to half the baseline's CPU at this p99.** `pulse_ms = 10` gave 0.62, for 10 ms more.

## Wrong guesses

- **That hops between threads were a third of the wake-ups.** Removing them saved a sixth. Most come from peers, phones and the disk.
- **That the profile was neutral.** Sampling made the same run 16% dearer, we think mostly at each switch of thread, which is what we were weighing.

## Not built: a round trip less in connecting

Connecting takes four round trips: TCP, TLS, the upgrade with its challenge, and the Hello. A native device could sign a secret exported from TLS
in place of the challenge, and send its Hello behind the upgrade. A browser could not. But visits in `short-connections.toml` last 6 s on average, so by arithmetic
130 ms would still outlast 2% of them, where 170 ms outlasts 3%. Catch-up p99 would stay at seconds until connecting took under 60 ms.

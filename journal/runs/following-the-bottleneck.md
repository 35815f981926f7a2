# Following the bottleneck at the peak

[The last peak](the-peak-after-the-redesigns.md) had an excess p99 of 22 s. These runs took that to 0.94 s over QUIC and 9 s over WebSocket, and tried the peak's faults.

## Method

Relays were eight-core VMs on shared hosts, with default settings, socket buffers of up to 4 MiB for QUIC, and no link-time optimisation. Each row is one run, and only B and C had the same VMs, so small differences mean nothing.
Nine relays played `--scale 4.444`, which gives each a peak relay's devices, and exchanged 35 MB/s of bare TCP for the rest of the log.

**These runs have waits, and no verdict.** They are the first 60 s of `peak-short.toml`, with a drain of about 10 s, which leaves offline devices behind. The checker reported only that. Each question was written before its run.

| | Relays, load VMs | Commit | Question | Excess p50 | p99 | Removals p99 | Catch-up p99 | Phones late to read, p99 |
|---|---|---|---|---|---|---|---|---|
| A | 40, 64 | `a66ce181` | Does a ceiling end the overflows, and what binds then? WebSocket | 672 ms | 33 s | 7.3 s | Never | 87 ms |
| B | 9, 15 | `eb9b2204` with `e00c6711` | Does QUIC work on a link that drops bursts? | 41 ms | **198 ms** | 0.55 s | 0.62 s | 286 ms |
| C | 9, 15 | The same | What does WebSocket do there? | 116 ms | **803 ms** | 0.97 s | 0.70 s | 214 ms |
| D | 40, 80 | Shortly before E | What is the peak's p99 with all the redesigns? QUIC | | Never began | | | |
| E | 40, 72 | `cb0ef126` | The same | 242 ms | **942 ms** | 1.44 s | 1.06 s | 134 ms |
| F | 40, 60 | `142e2511` | And over WebSocket? | 643 ms | **9.0 s** | 11.4 s | 11.5 s | 365 ms |
| G | 9, 40 small | The same | Can nine relays show F's fault, to try a cure on? | 233 ms | 2.1 s | | | 3.2 s |

The last column is that of the worst load VM. In B, the eleven least busy had an excess p99 of 95 to 124 ms.

## A: two controllers were starving the system

The earlier run's samples showed that [fast relays overflowed every six seconds](../decisions/the-write-limit.md#a-ceiling-from-the-machines-own-drops). The ceiling ended that, and p99 got *worse*.
Up to 200,000 messages waited at leaders, whose [windows took other traffic's delay for their own](../decisions/one-limiter-for-each-resource.md#the-window-shut-under-uneven-delay).
The earlier run had had up to 114,000 there, and we had not looked. We had blamed the links for both faults, and [a bare program](what-the-machines-carry.md) showed that they carried more.

## D and E: QUIC, and everything else

D was lost to [a timer](../bugs/n435-a-rounded-timer-hung-a-gateway.md). A rehearsal with many handshakes might have found it for a tenth of the cost.

E has the mended window, [QUIC](../decisions/quic.md), smaller records, [placement by delay](../decisions/relays-compare-delays.md) and [fetching from neighbours](../decisions/followers-fetch.md) together. Only B and C separate any of them on VMs.
Relays logged all 150,000 sends a second as they came. A byte crossed the wide area 2.2 times, and the busiest node sent 1.20 times the mean. A relay used 2.7 cores.

The median's 242 ms goes to these, by the relays' means. The rest is on the way from the leader's commit to the followers, and to the phones.

| Stage | ms |
|---|---|
| To the leader | 39 |
| For the pulse, which is 20 or 40 ms | 27 |
| To a majority, beyond the distance | About 85 |
| Under the write limit, which allows 43,000 writes for 76,000 deliveries | 70 |

Each hop through a busy VM's tunnel takes 20 to 40 ms, and a message makes six or more. So 100 ms would need links with room to spare, and the bare program did not reach it on these VMs either.

The p99 was about 0.6 s in good seconds, and 1.7 s while some relay's limit had collapsed after a pause. `ec224332` mends that in a unit test, and has not been through this workload over QUIC.

## F: a full way in, which no signal saw

With the ceiling rising faster, relays made 38,000 writes a second, and most tunnels were 98 to 100% busy. Gateways held records for only 0.1 to 0.2 s, yet every load VM, busy or not, saw a p99 of 8 to 9 s.

One relay wrote 53,000 times a second and sent only 35,000 packets, and retransmitted 1 to 7% with hardly a drop. We infer that devices' acknowledgements were queued for seconds on the way in.
Heartbeats were 2 ms late, so the limit kept growing. `a5dfd8c7` lowers the ceiling when retransmissions rise above their usual share. **It has only a unit test,** as G did not show the fault, and its phones were saturated.

## The peak's faults

Two runs of `peak-loss.toml` over QUIC asked what its faults cost. One machine cannot carry that log forty times. Relays were cut off and then killed, and lost their `run_dir`, but **their disks kept unsynced writes.**

**In the first, the cluster stopped.** The region's relays took 20 s to start and then replayed slowly, so some had no votes 100 s after the cut. The loss of nineteen then left no majority ([R21](../bugs/r21-a-restart-stops-a-bare-majority.md)).
That led to [quicker restarts](../decisions/restarts-under-load.md), and to a ceiling that rises faster.

The second was at `23d02773`, with 57 load VMs and a drain of 300 s, not 400.

| | Goal | Result |
|---|---|---|
| The log is back at its full rate after the region's cut | | 4 to 6 s |
| The checker's stall for that fault | 5 s | **20 s** |
| The region's devices are on other relays | | About 10 s |
| The region has its votes back | 60 s | 40 s |
| Wait p99 is under a second again | 30 s | **40 s**; it was 1.6 s at 30 |
| With 21 relays left, the log | | 55 to 70% of its rate for 12 s, and then all of it |
| Wait p50 and p99 then | | 2 to 4 s, and 14 to 22 s |
| Sends never answered, of 22.5 million | 0 | **189** |

**P2 and P12 were broken** ([N436](../bugs/n436-full-relays-shut-out-senders.md)). No other promise was, in 842 million decryptions. But 842 million deliveries were still owed to devices that were behind, so the run cannot exclude a loss.
The survivors served 2 million records of history a second, and would have needed another 400 s. With no vote to spare, commits also took 0.6 to 0.9 s.

## On one quiet machine

`a4df72f` and `06970823` ran alternately, over WebSocket. Relays took more CPU than at `7e3d0772` in the last comparison, and we have not traced why. [A later entry](../decisions/where-a-deliverys-cpu-goes.md) accounts for their time.

| | `a4df72f` | `06970823` |
|---|---|---|
| harbor-day, 30 s: excess p99, ms | 22.5, 15.7, 16.1 | 16.3, 15.5, 15.4 |
| Its relay CPU-seconds | 140, 128, 133 | 158, 153, 150 |
| Its phones' CPU-seconds | 227, 210, 215 | 257, 250, 246 |
| peak-slice: excess p99, ms | Not run | 102, 36, 70 |
| Its relay CPU-seconds | Not run | 175, 177, 178 |

# Half of a delivery's CPU is the kernel's and TLS's, and much of the rest is cache misses

## The problem

[On a quiet machine](../runs/following-the-bottleneck.md#on-one-quiet-machine), 30 s of harbor-day took 153 relay CPU-seconds, against `a4df72f`'s 133 and a target of 95. peak-slice took 0.89 of `a4df72f`'s, against a half.
QUIC cost more than TCP, and a follower spent 4.3 µs on a record, against 2. Nobody had traced these.

**The changes here save about 4% over WebSocket and 9% over QUIC. All four targets are still missed.**

Every figure is from a shared 32-core VM at a load average of 45 to 475, with the run ahead of other work. So they say nothing of waits. Only `a4df72f` had link-time optimisation.

## The account

These are cores, summed over all relays, from one profile of 3 s each, before the changes (`414cbc76`). harbor-day ran without its events, at 106,000 deliveries a second, so a core is 9.4 µs a delivery. On peak-slice the phones were saturated.

| Threads | Cause | `a4df72f` | WebSocket | QUIC | peak-slice, WebSocket |
|---|---|---|---|---|---|
| Gateways | Sending, in the kernel | 0.88 | 0.81 | 0.59 | 0.87 |
| | Loopback's receiving side, with TCP's acknowledgement | 0.78 | 0.73 | 0.37 | 0.83 |
| | Waking phones | 0.20 | 0.22 | 0.18 | 0.16 |
| | Receiving | 0.03 | 0.02 | 0.09 | 0.23 |
| | Sleeping, waking others, and the rest of the kernel | 0.24 | 0.22 | 0.26 | 0.15 |
| | rustls and cryptography | 0.39 | 0.33 | 0.44 | 0.46 |
| | `quinn-proto` | | | 0.71 | |
| | The allocator | 0.07 | 0.08 | 0.13 | 0.16 |
| | Our code and the standard library's | 0.60 | 0.63 | 0.89 | 0.82 |
| Node and consensus | Peers' sockets | 0.30 | 0.33 | 0.31 | 0.05 |
| | Sleeping, waking others, and the rest of the kernel | **0.31** | **0.48** | 0.43 | 0.09 |
| | rustls and cryptography | 0.17 | 0.11 | 0.09 | 0.04 |
| | The allocator | 0.13 | 0.17 | 0.16 | 0.13 |
| | Our code and Raft | **0.60** | **0.75** | 0.71 | 1.01 |
| The log | About half is `fdatasync` | 0.56 | 0.49 | 0.46 | 0.14 |
| Others | Mostly sealing, which comes in bursts | 0.70 | 0.26 | 0.31 | 0.37 |
| | All | 5.94 | 5.62 | 6.15 | 5.51 |
| | Times a second that a thread ran | 30,000 | 47,000 | 53,000 | 12,000 |

**The regression that we found is the [consensus thread](consensus-has-its-own-thread.md).** It and the node ran 25,500 times a second, where one thread had run 10,800 times. They took 0.34 cores more by the profile, and 0.42 by the scheduler's count.
That is over half of the quiet machine's 0.67. **The remainder did not show here,** where whole runs of both versions took 70.5 CPU-seconds. The quiet comparison's phones also took 16% more, and here they did not.
The thread stays, as it is what keeps a busy node from looking dead.

### The floor

| Cores | harbor-day | peak-slice |
|---|---|---|
| Sockets, the log's system calls, and TLS | 2.9 | 2.7 |
| The target, at this machine's speed | 4.1 | 3.1 |
| What that leaves for wake-ups, Raft, sealing and all our code | 1.2 | 0.4 |
| What those take | 2.8 | 2.8 |

The first row falls only if deliveries share writes or pulses are longer, and both are waits. On harbor-day no function of ours has over 0.1 cores.

**QUIC** saves gateways 0.5 cores in the kernel and costs them 1.1 outside it. That is mostly cache misses: `WriteRate::count`, a few instructions that are the first to touch a connection, took 0.38 µs a call.
The functions that a write passes through took as long as some 25 such misses. Gateways also decrypt 32,000 packets a second, of which five in six are acknowledgements, and ran 18,400 times a second against 11,800.

**A follower** took 5.2 µs a record in one run: 1.8 on the node, 1.5 on the log, 1.1 on consensus, 0.5 in gateways and 0.2 in sealing. The kernel's supplying fresh pages was 1.3 of those, mostly for the log's page cache.
Finding the group and appending took 0.6, which is the bare program's figure. We changed nothing there.

## What each change gains

`44f4d559` has each behind a switch. All relays changed switches together every 150 ms, in a shuffled order, 18 to 25 times over. Cells are the cores of gateways, node, consensus and log, with a standard error of 0.06 to 0.13.
That hides most single changes. So in brackets is the gateways' time outside the kernel over their time in it, in which the machine's changing speed cancels. Each column is one run.

| By itself | harbor-day, QUIC | WebSocket | peak-slice, WebSocket |
|---|---|---|---|
| None | 6.66 (1.42) | 5.50 (0.55) | 5.19 (0.67) |
| 1. **Prefetching 16 connections before writing** | 6.28 (1.35) | 5.34 (0.51) | 5.09 (0.57) |
| 2. **That, with QUIC's stream and congestion controller** | 6.46 (1.30) | | |
| 3. **Prefetching before reading** | 6.56 (1.44) | 5.66 (0.55) | 5.06 (0.60) |
| 4. **Cancelled QUIC timers wake nobody** | 6.55 (1.42) | | |
| 5. **The node sleeps on a futex,** and not on `epoll` | 6.31 (1.43) | 5.50 (0.56) | 5.09 (0.66) |
| 6. Each thread reuses the small block that it freed last | 6.39 (1.39) | 5.47 (0.55) | 5.00 (0.65) |
| All; on peak-slice without 6 | 5.96 (1.34) | 5.23 (0.51) | 5.03 (0.57) |

By the functions that each one touches, 1 saves about 0.1 cores over WebSocket and 0.2 over QUIC, 2 another 0.02, and 5 about 0.08. Number 3 pays only where many devices send.
Number 4 pays only at light load. On a tenth of `last-hop.toml` it took 2,900 runs a second to 2,500, and 0.47 cores to 0.42, with an error of 0.02.

Number 6 saved 0.06 cores of the allocator's own time on harbor-day, and perhaps 3% on peak-slice. That does not pay for unsafe code under every allocation, so it went.
The others stay. Prefetching needs one unsafe instruction, and does nothing on processors other than x86-64.

Whole runs of 6 s then alternated with `414cbc76`. The newer build also had other changes, and every promise held. The phones' time is a rough gauge of the machine's speed.

| CPU-seconds of relays (and of phones) | Before | After |
|---|---|---|
| WebSocket | 33.5 (47), 35.5 (50), 37.2 (53) | 32.9 (47), 34.2 (49), 35.3 (49) |
| QUIC | 28.7 (50) †, 40.4 (55), 40.5 (56) | 39.2 (54), 34.4 (49), 38.1 (55) |

† This run was starved: its median excess was 73 ms, where the others had 11 to 18, so its rounds were larger. QUIC's gateways ran 20,000 to 23,000 times a second afterwards, against 18,700, and we do not know why.

## Tried from outside the program

One run over QUIC, switched likewise. The error is 0.07 to 0.10.

| | Cores | Why not |
|---|---|---|
| None | 6.73 | |
| The program's code in huge pages | 6.52 | It means remapping running code, for 2 to 3% |
| Node, consensus and log share one core | 6.48 | A busy relay needs more than that |
| That, and each gateway has its own | 6.79 | |

Huge pages for the C library's heap, which holds the ciphers' keys, were on throughout that run, and it was no cheaper than the one before.

## Which transport

At harbor-day's load **WebSocket takes about a tenth less relay CPU** and memory, and **QUIC takes 30% fewer packets:** 173,000 a second against 250,000, with the peers'.
So WebSocket wins on an ordinary day, by under a tenth of a core for each relay. But relays are bought for the peak, where packets bind and cores are idle, and there [QUIC's p99 was a tenth of WebSocket's](../runs/following-the-bottleneck.md). **QUIC stays the default.**

## Wrong guesses

- **That prefetching does not help,** as [two](only-busy-relays-rest.md) [trials](quic.md#what-failed) had found. Its gain is about the size of their noise. This one also asks for all of a connection's several kilobytes, without waiting for any.
- **That threads were cold because they moved between cores.** Pinning them all gained nothing.
- **That stale timers were many of QUIC's extra wake-ups on harbor-day.** Removing them left the count as it was, so we take them to be acknowledgements.

## Not built

| Idea | By the profile | Why not |
|---|---|---|
| Prefetching QUIC's keys | Up to 0.2 cores | They are behind three or four pointers, in three libraries. |
| Ignoring the UDP socket for 1 ms after a bare acknowledgement | 0.1 | Sends arrive on the same socket, and would wait. |
| A profile-guided build | Unknown | Our code and its libraries are about 1.6 cores of cold paths, so it is the next thing to try. |

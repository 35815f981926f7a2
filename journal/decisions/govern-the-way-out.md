# A relay times its own way out, and writes no faster than that carries

The signal stays, but [the response was later replaced](the-write-limit.md).

## The problem

On separate VMs, overload fed itself: past a knee, less was delivered the more was offered. We blamed a thread that tunnels each VM's
packets, and suspected the pulse. This time every VM logged its kernel's counters each second. All figures here were measured, one run each.

With six four-core relays and 12,000 connections each, the knee came at about 70,000 deliveries a second a relay, and sooner on the slowest.
There the interface's 2,000-packet queue overflowed. It dropped up to 38,000 packets a second, the log's among them, and each
drop cost a timeout. A relay made 0.97 writes a delivery however late it was, because a socket takes a small write whether or not the link has room.

## The choice

**The signal.** Each beacon now says how long ago the echoed one came, so a node learns the one-way time of its own beacons. Time above the
least of the last 3 s was spent in queues. Only the node's own queue is on the way to every peer, so it takes the quickest eighth of them.
Retransmissions on devices' sockets would not do, since phones lose packets of their own.

**The response.** From 4 ms of delay, gateways get a limit on writes a second, cut by 8% every 200 ms and raised slowly. A write that waits
gathers more records, so fewer packets carry the same deliveries. Live traffic has 70% of the limit, large frames 15%, and catch-up 15%.
Snapshots and the archive's transfers are paced to 32 MB/s meanwhile. A peer's socket now holds at most 512 KB unsent, where a
heartbeat could wait behind 4 MB.

In [`saturate.toml`](../../workloads/machines/saturate.toml) the rate rises every 6 s to 130,000 deliveries a second a relay, nearly twice the knee:

| | Excess p50 | **p99** | Late at 75,000 a relay | Late at 130,000 | Drops a second there, median relay |
|---|---|---|---|---|---|
| No limit (`1641833`) | 61 ms | 1,250 ms | 15-25% | 89-97% | 12,000-22,000 |
| From 12 ms of delay, cut by 12%, and soon forgotten | 61 ms | 549 ms | 11-29% | 52-62% | 3,700-5,600 |
| **From 4 ms, cut by 8%, and kept for 30 s** | **45 ms** | 301 ms | **2-3%** | **19-32%** | 0 |
| A fixed 50,000 writes a second | 77 ms | **199 ms** | 5-7% | 56-59% | 0 |

*Late* is over 100 ms above the floor. The first row had other VMs than the rest. The last two had their drain cut to 10 s, which was too short, so they
have waits but no verdict. The fixed limit was one line of an experiment, and was not committed.

A fixed limit has the better tail, as it never probes. But it must suit the slowest machine, and nobody knows the number beforehand. These VMs'
limits settled anywhere from 30,000 to 130,000.

**What it costs.** A limit that was set at a low rate takes some seconds to follow a rise. On three relays, set-up left one in force, and 1.3% of deliveries were late when the
rate then doubled. The rule was tuned on six relays, and its quantile and memory were changed afterwards.

## A starved processor

With six busy loops on one of three relays' VMs, that relay held itself to 10,000 to 60,000 writes a second and dropped no packet. Each time that its
processors kept a beacon for 4 ms, the limit fell to the rate of the moment. These are excess p99 over [`ramp.toml`](../../workloads/machines/ramp.toml), one run each. The
right-hand runs had no loops, 1.9 times the load, and a drain of 3 s, so no verdict. Figures with the same mark had the same VMs.

| A cut needs | Starved | Link full | Packets dropped there |
|---|---|---|---|
| One late reading, as before | 196 ms † | **186 ms** ‡ | 35,000 |
| Nothing is ever cut | 136 ms † | | |
| One, less four times the node thread's mean wait for a processor (`1a9c723`) | 168 ms † | | |
| Two in a row | | 195 ms ‡ | 72,000 |
| Three in a row | **115 ms** ‡ | 305 ms ‡ | 128,000 |
| **Three if that mean wait is over 150 µs, and otherwise one** | 139 ms | as the first, by design | |

The runs in a row were a line of an experiment. The mean wait is no measure of the delay, being 0.1 to 0.4 ms where the spikes are many milliseconds, but it
does say which machine is starved. It was 2 to 50 µs on these VMs without loops. We first drew the line at 50 µs, and then found busy relays among nine at 50 to 110. Among forty,
near the top of the ramp, they were at 50 to 290, so there the line does not separate them. Time that a hypervisor takes from a running thread is not seen at all.
All of this was measured while the node had a thread to itself.

## Wrong guesses

- **That the pulse's bursts made 3% of deliveries late on 21 relays.** At 8,000 sends/s on 21 four-core relays, 0.01-0.2% were late with the 10 ms pulse,
  0.02-0.09% with none, and 0.02-0.07% with 20 ms. Nothing was dropped. The median VM lost under 1% of its time to others, against 3-9% before.
- **That a full queue is 30 ms long.** It drains faster when it is full, and packets were dropped at readings of 10 ms.
- **That the least delay ever seen is the floor.** When the load harness switched its distances on, all nine relays took the longer route for a
  queue, and held themselves to the lowest limit: excess p99 99 ms. Hence the 3 s. A real change of route costs a few seconds of needless pacing.
- **That catching up should make way for handshakes.** On 21 relays, a drain's shifts dialled one slow relay 5,000 times a second. That used up the share,
  it sent no history for 45 s, and the run failed. Handshakes are no longer charged, and [nor are their greetings](greetings-are-not-governed.md).
- **That the relay should refuse sends when its link is full.** Its writes come from everybody's sends, so refusing its own devices' changes little.

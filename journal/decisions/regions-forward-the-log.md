# A large entry enters each region once, and the region's nodes take turns to pass it on

This replaces half of [an earlier choice](leaders-send-to-everyone.md). Every node still votes. [A later choice](followers-fetch.md) ended the standbys' copies, and the feeding of late followers by their leaders.

## The problem

On forty VMs at the peak, fifteen leaders each sent every entry to 39 peers: 117 to 229 MB/s, where the others sent 18 to 55. Their links were the first thing to fill.
On `workloads/replication.toml` a byte crossed the wide area 28 times, and the busiest node sent about four times the mean. The goals were 4.5 and 1.5.

Those VMs' links charge for a packet as for 6 KB, and five to seven of the forty are slow at any time. A single forwarder had been tried before, and its pause starved its region.

## The limit

Every node must take in the log once, so the mean node sends it once: 58 MB/s each way at the peak, and two crossings for three regions.
The design sends 1.01 times the log from the mean node, and crosses 2.2 times, of which 0.1 is posts on their way to a distant leader.

## The choice

- **Appends still go straight, and name large payloads by reference.** Raft sees only whole appends, so [its safety is untouched](../../docs/consensus.md#payloads-that-travel-apart).
  The append is also Plumtree's announcement: a follower knows at once what it is waiting for.
- **A payload goes to one forwarder in each region,** the leader's own included. The turn passes on at every pulse, or after 96 KiB. A node is passed over if the peak EWMA of its heartbeats' round trips stands out from its neighbours'.
- **An overdue payload is asked of a standby,** which fetches it from the leader once for all. Then it is asked of the leader, and in the end the append is dropped, and Raft sends it again whole.
- **A standby first probes the forwarder.** If that answers, the payload is only queued behind the leader's link, and is given the time that a heartbeat takes through the same queue.
- **After two such fetches within 10 s, the standby gets its own copy** for 10 s. A late forwarder then costs a local round trip.
- **Forwarding must save the leader 8 KiB.** That takes an entry of 680 bytes for a region of thirteen, and of 4 KiB for one of three. Small clusters and sparse traffic go as before.
- **Beyond twelve nodes, a busy link's datagrams wait up to 10 ms** for another frame. Forwarded posts were over half of all packets at the peak.

## Measured in the simulator

`cargo run --release -p hawser-cluster --example replication -- RATE BYTES PULSE_MS NODES_PER_LEADER` runs forty real cores in virtual time. Each interface charges as those VMs' do,
with half of its time left for the peers. TCP's acknowledgements and processor time are not modelled. All the designs are in `c226f9eb`, behind `HAWSER_TRIAL`. Each row is one seed.

*Excess* is p99 from proposing to applying, less the distance, where neither node has the fault. One node is paused for 1.5 s of the 3, or five lose a third of their time in stalls of up to 80 ms.
Packets are in and out. Figures in brackets are with the five slow nodes.

| 150,000 messages/s, a 20 ms pulse | Crossings | Busiest / mean | Packets/s: mean, most | Fullest interface | Excess: no fault, paused, slow |
|---|---|---|---|---|---|
| Straight | 26.8 | 2.94 | 11,900, 22,500 | 89% | 18, 14, 14 ms |
| Straight, every node leads | 26.8 | 1.85 | 15,600, 18,700 | 68% | 10, 10, 10 ms |
| Stripes, any 10 of 13 | 2.8 | 1.10 | 14,000, 23,000 | 72% | 18, 18, 16 ms |
| Forwarder | 2.2 | 1.17 (1.46) | 12,800, 22,300 | 64% | 16, 21, 28 ms |
| With a copy for the standby after trouble | 2.2 (2.8) | 1.17 (1.40) | 12,800, 22,300 | 64% | 16, 21, 23 ms |
| **And with datagrams gathered** | 2.2 (2.8) | 1.17 (1.42) | **7,600, 12,200** | **48%** | 15, 19, 21 ms |
| That, and every node leads | 2.2 (2.6) | 1.07 (1.24) | 13,000, 14,800 | 50% | 10, 13, 14 ms |
| That, but straight to the leader's own region | 2.2 (2.8) | 1.80 | 7,500, 12,500 | 58% | 18, 18, 19 ms |

The excess leaves out a post's way to its leader, which gathering lengthens by up to 10 ms.

| 1,500 messages/s of 2,600 bytes, a 10 ms pulse | Crossings | Busiest / mean | Packets/s: mean, most | Excess | Longest, paused |
|---|---|---|---|---|---|
| Straight | 27.6 | 3.09 | 5,100, 9,500 | 4, 4, 4 ms | 5 ms |
| Straight, every node leads | 27.7 | 2.00 | 6,900, 8,800 | 4, 4, 4 ms | 15 ms |
| Stripes | 3.9 | 1.14 | 8,800, 15,800 | 5, 5, 5 ms | 7 ms |
| Forwarder | 3.0 | 1.24 | 6,100, 10,600 | 5, 5, 18 ms | 97 ms |
| With a copy for the standby, always | 5.1 | 1.33 | 6,000, 10,500 | 5, 5, 5 ms | 12 ms |
| With a copy after trouble | 3.0 (4.0) | 1.24 | 6,100, 10,600 | 5, 5, 5 ms | 97 ms |
| **And the standby waits a quarter of a round trip** (`a30e1d25`) | 3.0 (3.5) | 1.21 | 6,100, 10,600 | 5, 5, 11 ms | 135 ms |
| That, but nobody is passed over | 3.0 (4.0) | 1.21 | 6,100, 10,600 | 5, 38, 32 ms | 135 ms |
| That, but forwarders never wait for another frame | 3.0 (3.4) | 1.18 | 6,600, 10,800 | 5, 5, 7 ms | 125 ms |
| That, but a turn lasts a second | 3.0 (3.1) | 2.83 | 6,000, 11,100 | 5, 5, 5 ms | 6 ms |

## Measured on real relays

`replication.toml`, with forty relays on one shared 32-core machine at a load average of 35 to 70, one run each. The counts are sound, and the times only a guide.

| | Crossings | Busiest / mean | Frames | Relay CPU-seconds | Excess p50, p99 |
|---|---|---|---|---|---|
| Straight (`949ed16`) | 28.0 | 3.82 | 3.3 million | 288 | 10, 27 ms |
| Stripes | 4.6 | 1.22 | 7.1 million | 360 | 16, 39 ms |
| Forwarder | 3.7 | 1.31 | 3.9 million | 298 | 12, 38 ms |
| With a copy after trouble | 5.3 | 1.42 | 3.9 million | 339 | 14, 40 ms |
| And the standby waits | 3.8 | 1.31 | 3.9 million | 322 | 12, 36 ms |
| **As kept** (`00ffb7fc`) | **3.8** | **1.31** | 3.8 million | 368 | 17, 37 ms |

The last row was at a load average of 87, and also has new threads for consensus and history, so its processor time is not this change's alone.
The pause made 593 deliveries over 100 ms late there, and 681 in the first row. The simulator's tables predate the probe and the turns by bytes.

Eight seconds of `harbor-day.toml` without its events ran twice each way at `a30e1d25`, at a load average of 120 to 210. Hardly any of its entries are large enough to be forwarded, and it had 1% more frames.
Relays used 41.2 and 38.9 CPU-seconds straight, and 40.8 and 41.1 with forwarding. The excess p99 was 34 and 29 ms, against 28 and 28, but the phones were 19 to 31 ms late to read.

## Why

**Not stripes.** They are the only design in which a fault costs no time at all. But every node talks to every neighbour for each source of stripes, and carries the parity too, all the time.
On real relays that was 1.8 times the forwarders' frames. Each entry must also be decoded into a new buffer on every node.

**One node in three still leads, at every size.** With every node leading, each pair of nodes exchanges appends, answers and commit notices at every pulse. That is 70% more packets
at the peak, and even the busiest node has more. It waits about 5 ms less, as its bursts are smaller, and it spreads the leaders' processor time, which the simulator does not count.

## What it costs

- A hop inside the region, and a forwarder's time to send twelve copies: about 2 ms at the median.
- A seventh to a fifth more frames, before datagrams are gathered. On loopback, where a frame is dear and a byte is not, relays used 3 to 12% more processor time.
- When a healthy node stops without warning, the batches that it was about to forward are late by a little over a wide-area round trip, in its region, once.
- A single entry is never split, so one node sends a large commit to its whole region.
- A follower that is catching up is still fed straight, so a returning region takes the log it missed thirteen times.

## Wrong guesses

- **That any overdue payload shows a bad forwarder.** On a shared machine every node stalls for 5 ms now and then, so standbys got their copies for most of a run: 5.3 crossings.
  A standby now waits a quarter of a round trip longer, as asking could not help sooner, and only its request counts.
- **That a follower could time every payload.** Its timeout is twice the usual wait. For a node that was cut from its neighbours, each wait was the timeout plus a request, so the timeout doubled without end.
  A test found it. As in Karn's algorithm, only the forwarder's own copy is timed.
- **That a third of the bytes could not hurt thin links.** In a simulated surge on nine links of 1 MB/s, some node fell out of touch in 7 seeds of 24, against none when sent straight.
  We blamed requests, which were nearly as many bytes as the payloads themselves. Probing the forwarder cut those by two fifths, and left 8 of 24.
  The cause was that one node forwarded a whole burst, in batches of 256 KiB, to eight others. With batches of 64 KiB and turns that end by bytes, it was none of 24.
- **That the latest round trip was a fair timeout.** After a node's own pause of 5 s, it was 5 s. The node waited that long for payloads that had gone with its connections, and what its leaders sent again queued behind them.
  That made 6.9 crossings on real relays. The simulated pause had been too short to lose a payload. It now goes by the least recent round trip, and entries that are sent again replace the waiting appends.
- **That the median wait would do.** Between healthy VMs, queueing was 5, 16 and 50 ms at p50, p90 and p99. With such jitter the simulated nodes sent 1.11 times the log, and by the 80th percentile 1.02 times.
  The excess was 82 to 83 ms either way, and 71 ms sent straight.
- **That leaders should feed their own region,** and leave the forwarding to the others. We built only the first half, which left them sending 1.8 times the mean.

## Not measured

Turns leave each wide-area connection nearly idle between bursts. With packets of 1,500 bytes and a long pulse, TCP may shrink its window meanwhile, and a burst would then take a second round trip.

# The write limit follows the mean queueing delay

## The problem

At the peak, relays held themselves to 13,000 writes a second on VMs whose links carry 71,000 for a bare program, and tripling the load cut their writes.

**The question for separate machines.** Our model of those links on one machine was fitted to that very run, so it could not say how much a real one carries, or what its heartbeats show as it fills.

So we played `peak-short.toml --scale 4.444` on nine eight-core VMs, with fifteen more for phones. Each relay had a peak relay's 15,000 connections and 76,000 live deliveries a second. A ring of bare TCP
added 45 MB/s each way, for the rest of the peak's log. The drains were cut short, so these runs have waits and no verdict. Each is one run, and the VMs differed in speed by up to a factor of two.

## What a link carries

Fixed limits took turns of 10 s (`eb7b3962`). These are means over the relays, from the first cycle. Each step inherits the last one's backlog.

| Limit | Writes/s | Packets dropped/s | Posts refused/s | Wait p50 | Wait p99 |
|---|---|---|---|---|---|
| 25,000 | 24,000 | 4 | 99 | 0.46 s | 1.6 s |
| 35,000 | 33,000 | 90 | 238 | 0.39 s | 2.1 s |
| 45,000 | 35,000 | 2,300 | 900 | 0.79 s | 10 s |
| 55,000 | 36,000 | 6,300 | 2,200 | 1.2 s | 18 s |
| None | 37,000 | 10,900 | 3,900 | 3.7 s | 19 s |

- **The limit pays.** Without one, the log's packets are dropped too, only two thirds of the sends are logged, and pings and dials multiply. So this loop stays.
- **No fixed limit will do.** One relay overflowed at 35,000, and another made 70,000.
- **A link with room is noisy.** About a tenth of heartbeats were 4 ms late or more, singly or in pairs. A full link had 20 to 40 ms for many in a row. The *mean* told them apart: 1 to 3 ms with room, and 4 to 8 at the edge.

## Why the old controller cut useful work

It cut by 8% for any reading of 4 ms, and needed thirteen clear readings in a row to win that back. After an overflow it also kept its lowest floor. One relay dropped 750 packets as the load began, fell to 3,200 writes a second,
and stayed below 7,000 for over 20 s, with no loss and a mean delay of 2 ms. It held records for 3.5 s. Its region's excess p99 was 15 s, and the other two regions' was 0.4 s.

## Options

In `064bad70` the old controller took turns of 15 s with an integrator on three signals, twice in each of two runs. The cells are the mean time for which gateways held a record in each turn, and the packets that a relay dropped a second.

| Controller | Held, ms: BBR | Held, ms: CUBIC | Dropped, BBR | Dropped, CUBIC |
|---|---|---|---|---|
| Old | 279, 315 | 363, 176 | 261, 156 | 27, 171 |
| **Outward delay, quickest eighth of peers, 4 ms** | **170, 140** | **121, 91** | 1,202, 1,026 | 442, 436 |
| Round trip, quickest quarter, 8 ms | 216, 181 | 219, 139 | 812, 410 | 137, 208 |
| Round trip, median, 14 ms | 240, 174 | 168, 149 | 710, 955 | 550, 97 |

We took the second. It halves the wait, and **it drops more: 1 to 2% of packets, against 0.1 to 0.6%.** Much of that was on lightly loaded VMs, which we suppose were paused by their hosts.

What shipped differs from the trial in three ways. It begins after three late readings and not two, it does not pull a limit that nearly binds down to the present rate, and loss of over 5% in a standing queue is taken off the limit.
Slow start, the gap between cuts and the reading of the thread's wait for a processor are gone.

**Peers' sockets ask for CUBIC.** Between the same VMs, the p99 of heartbeats' queueing on a path was mostly 50 to 320 ms with the hosts' BBR, and 35 to 120 ms with CUBIC.

## Wrong guesses

- **That the way in fills unseen.** A slow relay fell behind with no outward delay, so we measured both ways. The least inward delay over a relay's peers was 2 ms at the median and under 10 at p99, on every relay.
  The queue was on one *pair* of VMs, which carried both the ring and a leader's log. So the ring overstated that pair's load, and replication should spread its bytes over pairs.
- **That a tunnel at 80% is nearly full.** It was 67% busy at 26,000 packets a second, and on another VM 94% at 160,000. It batches as it fills.

## Later

[Forty machines](../runs/the-peak-after-the-redesigns.md) showed that the one slow pair above was no accident, and that the outward delay alone is blind to it. The limit now has a second signal, and other targets and floors.

On three relays, switching the distances on looks like a queue for 3 s, and most deliveries were then late for 7 s. After five readings of next to no delay, the limit now grows at its fastest,
up to four fifths of what it was. Without that bound, the model of a full link overshot, and its test failed.

## A ceiling, from the machine's own drops

Means over ten seconds hid a cycle that samples of one second show. On a fast relay the limit grew from 14,000 to 70,000 in five seconds, as heartbeats were only 1 to 3 ms late. The interface then dropped 17,000 to 28,000 packets within a second,
and the cycle began again. Its peers took it for slow, and moved its forwarding to others. Those sent 90 to 100 MB/s, and fell to the floor. So the relays that [we had called weak](../runs/the-peak-after-the-redesigns.md) were partly the victims of the strong.

The controller now reads the count of packets that the machine's interfaces dropped, which no phone's loss can raise. Drops cut the limit at once, and set a ceiling up to a quarter below the rate at which they began. That grows by 0.5% a second, and faster after a minute.

By itself, [on forty VMs](../runs/following-the-bottleneck.md), it cut a relay's drops in the first 30 s from 380-720 a second to 36-57, and retransmissions from about 1,200 to 390. It cost about a seventh of the writes. The two runs had different VMs.

**At first a pause of the VM cost far more than it should.** The share that was dropped came off the limit for good, and the pause's delay and retransmissions cut it again. A relay fell from 50,000 to under 10,000 and held records for 2 s,
for five seconds. About one relay in forty was in that state at a time, which was the p99. Now that share is shed for one review only, and for two seconds the limit ignores retransmissions and returns quickly to the ceiling.
In the unit test of such a pause, it is back above 33,000 in one second and not six.

**And the ceiling was too slow to rise.** The reconnections after a region's power cut left it near 26,000 on VMs that had carried twice that, and records waited about a second for the next 90 s.
So it now grows in proportion to that wait, up to 8% a second.

Over WebSocket that let relays [fill their way in](../runs/following-the-bottleneck.md#f-a-full-way-in-which-no-signal-saw), which drops nothing. So retransmissions beyond twice their usual share now count as drops.
Phones' steady loss is part of the usual share. A carrier's outage is not, and we expected it to lower the ceiling for a few seconds. **That was wrong.**

## Retransmissions that phones cause

[Edges on VMs](../bugs/phones-losses-took-the-write-limit-to-its-floor.md) were held far below what they could carry. Second by second, an edge's retransmissions had a correlation of 0.81 with those of its region's other edges, and of 0.16 with its own writes.
Relays whose tunnels were 91 to 95% busy often retransmitted least, at 25 to 50 segments a second. So nothing in that run showed a node causing its own.

We replayed the first 45 s of the 27 edges' deliveries, retransmissions and delays through the controller. Holds come from [a capture's curve](../runs/what-a-delivery-costs-in-packets.md#who-is-served-first), and are of the last 25 s.
Samples were a second apart, so each range is between spreading a second's retransmissions over ten reviews and over seven. The replay takes delays as given, so it cannot show what more writes would do to them.

| | Hold p50, ms | p99 | Writes a delivery |
|---|---|---|---|
| The VMs themselves | 70 | 252 | 0.61 |
| The replay, as it was | 57 to 97 | 252 to 317 | 0.70 to 0.61 |
| With room, [a dip](../tried/retransmissions-cause-a-dip.patch) that ends with them; without, the drops' ceiling | 34 to 37 | 155 to 254 | 0.77 to 0.74 |
| A ceiling of their own, with room judged by the mean delay | 30 | 145 to 204 | 0.79 to 0.77 |
| **The same, by the delay that three heartbeats in a row share** | **28** | **108 to 141** | 0.80 |

The dip never gave back what had been cut in a moment without room. The mean delay took a host's pauses, or a starved relay at the other end, for a full link.
We did not just drop the signal, as a full way in has [once cost 9 s](../runs/following-the-bottleneck.md#f-a-full-way-in-which-no-signal-saw).

**On real processes,** `last-hop.toml` ran for 40 s under `scripts/faltering-carrier`, over WebSocket, on 32 quiet cores, alternately. One relay had 15,000 phones, of which an eighth heard nothing for one second in five.
The later build is the fourth row's. A lone relay has no heartbeats, so the fifth acts alike there. Every promise held.

| | `480ff0b2` | `33e54ee5` |
|---|---|---|
| Median wait in the last half of the run, of which 40 is distance, ms | 565 to 762 | 46 to 57 |
| A pass through the gateway: p50 and p99, by bucket, ms | 1,000 and 2,000 in each run | 2 and 20 in each run |
| Excess p99, which includes the phones that are cut off, s | 1.39, 1.30, 1.31 | 1.07, 1.09, 1.09 |
| Writes a delivery | 0.17, 0.17, 0.16 | 0.95 in each |
| The relay's CPU, s | 27, 23, 23 | 53, 56, 58 |

**On VMs again,** with the peak's traffic, 27 edges had a median limit of 53,000 and held records for 1.5 ms, and at most 5.4, although they retransmitted as much as before. It had been 21,000, with 61 and 177 ms.
Those edges had four cores and not two, and the build had other changes, so that is not this change's gain alone.

`harbor-day` is no different. Over 22 s, alternately, `b16860a3` had an excess p99 of 78.8, 30.5 and 23.6 ms, and `c2f9957a` 37.7, 28.4 and 22.5. Each made 18,500 to 19,900 deliveries a CPU-second.

**It costs** the packets and the CPU that the needless hold saved. In the model of a full way in that heartbeats do not show at all, the queue is 0.34 s at p90, where it was 0.20. If they are 12 ms late, it stays at 0.20.

**Not changed.** A host's pauses also make a VM drop packets at any rate of writes, and those lower the other ceiling as before. In this run they left busy relays at 24,000 to 52,000.
TCP's floor therefore stays at 0.5 writes a second a connection, which is a hold of over a second. A higher one would also give history more of a link that the log needs.

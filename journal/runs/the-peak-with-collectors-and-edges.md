# The peak with collectors, and with edges

## The questions for many machines

One machine cannot hold the peak's 600,000 connections, and its loopback never fills.

1. **Nine relays, each with a peak relay's devices.** Do collectors keep their one round trip when a real link is nearly full, and does a slow machine now shed its devices?
2. **Forty relays.** Does the whole peak drain with nothing owed, and what is its p99 over each transport? Only forty have the peak's log and its frames between relays.
3. **Forty relays with edges.** Does taking the phones' packets off the relays bring p99 to 300 ms, or to 100?

## The runs

Each is one run of `peak-short.toml` with default settings, on new VMs on shared hosts, whose speeds differ by a factor of two. Relays and load machines have eight cores, and edges two. Nine relays play it at `--scale 4.444`.
B to D have the phones' page loads, names and new days, and D their stores too. So no two runs differ in one thing alone. Together they took 640 core-hours.

| | A | B | C | D |
|---|---|---|---|---|
| Commit | `33dc0d4e` | `5b4e1d03` | `0583b38e` | `351a3d50`, and shedding for history |
| Relays; edges; load machines | 9; 0; 14 | 9; 27; 18 | 40; 120; 80 | 40; 0; 80 |
| Transport | QUIC | QUIC | WebSocket | QUIC |
| Excess p50 | 132 ms | 68 ms | 146 ms | 725 ms |
| **Excess p99** | 1.43 s | 1.19 s | **664 ms** | **8.45 s** |
| The same, on load machines under 10 ms late | 0.59 to 0.86 s | 0.19 to 0.67 s | 0.34 to 0.80 s | 3.2 to 53 s, by region |
| Longest excess | 65 s | 7.4 s | 204 s | 350 s |
| Removal p99 | 1.66 s | 1.99 s | 0.97 s | 7.1 s |
| Join p50 | 614 ms | 473 ms | 696 ms | 2.3 s |
| Phones' lateness at p99, to act; to read | 416 ms; 2.7 s | 179 ms; 2.2 s | 12 ms; 1.0 s | 2.2 s; 6.4 s |
| Cores withheld from the median relay; the worst | 1.4; 4.9 | 0.2; 2.5 | 0.6; 2.6 | 0.7; 4.4 |
| Mean time to a quorum, at the median leader | 130 ms | 86 ms | 111 ms | 306 ms |
| The median relay's delivery lag | 48 ms | 10 ms | 20 ms | 610 ms |
| Verdict | None: 127,000 devices behind | Every promise held | Every promise held | None: 632,000 behind |

**D's record is incomplete.** One part had not written its summary when the machines were returned, so the other 79 were merged with `--partial`. That reports P9, and calls the run *lost*, because parts' sums are short.
They must be short while 78 million deliveries are owed, so that neither shows a loss nor rules one out. No fork was reported, and every send that was not moot was acknowledged.

## The answers

These are read from counters, and none was confirmed by an experiment.

1. **Slow relays now shed live devices.** In A the worst kept 2,700 of about 15,000. In D the worst six kept 1,000 to 3,000, and the good ones took up to 27,000.
   But in A's drain that relay looked healthy, with no live traffic, and held 4,900 backlogs at 7 records a second each. Balance did not see the wait for history.
2. **Forty alone do not hold the peak on these VMs.** The one thread that carries a VM's packets was 84% busy on the median relay. Write limits held that relay to 18,000 writes a second for 83,000 deliveries, so records waited 0.6 s.
   The quorum took 306 ms for a distance of 70 to 80. The drain served 3.4 million records a second, and needed more.
   D had a change, not merged, that sheds devices for history's wait too. Devices moved up to three times in the drain, some to other regions, and we cannot say whether it helped. One region's p99 was 45 s, which is not traced.
3. **Edges bring the p99 under a second, and not to 300 ms.** In C the relays kept 3% of devices, and an edge used 1.3 of its two cores and 130 MB. A relay still sent 186 MB a second by its interfaces' count, and its node's thread was 57% busy.
   The pulse was 20 to 40 ms. The quietest region had a p99 of 0.35 s, and the one with the most starved relays 0.78 s.

In A and B one starved load machine made the p99. It would take more load machines, or quieter ones, to measure 100 ms.

## Leads

- D's relays logged 19 times that a kept segment was unreadable. Those are only caches, but the cause is unknown.
- C's longest waits, of up to 204 s, are not traced. The longest was first seen by anyone 167 s after it was sent.
- In B, relays of two regions kept 2,600 to 4,800 devices each, as their edges referred some back.
- The peak alone over WebSocket, `peak-loss.toml` and the worst morning were not run on many machines.

## Forty relays on one quiet machine

`forty-light` over WebSocket on 32 cores, alternately, with fresh seeds. Every promise held.

| | `f1688e7b` | `33dc0d4e` |
|---|---|---|
| Excess p50, ms | 111.6, 95.4, 94.8 | 23.9, 21.6, 22.8 |
| Excess p99, ms | 169.7, 122.1, 125.4 | 60.3, 46.0, 49.1 |
| Join p50, ms | 876, 893, 852 | 367, 365, 386 |
| Relays' CPU, s | 720, 708, 705 | 727, 742, 737 |
| Frames, millions | 7.14, 7.31, 7.23 | 8.08, 7.98, 7.95 |

On a shared machine, at a load of 13 to 50, `failover.toml` on `33dc0d4e` stalled sends for 1.3 to 2.4 s, and every promise held. At 50 to 80, `region-out.toml` stalled them for 6.0 and 4.2 s.

## Nine relays on one quiet machine

`harbor-day` over WebSocket on 32 cores, alternately, three times each, without the phones' habits. Only the ranges were kept.

| | `f1688e7b` | `351a3d50` |
|---|---|---|
| Excess p99, ms | 99 to 102 | 19 to 23 |

At `351a3d50` the median was 9.4 ms, a join took 335 ms at the median, and the longest removal 319 to 479 ms. Relays used about 4% more CPU, and sent 8% more frames.

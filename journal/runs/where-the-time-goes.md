# Where the time goes

## The questions for many machines

One machine cannot hold the peak's 600,000 connections, and its loopback never fills.

1. Where does a message's time go at the whole peak on forty relays, and why are the last ones last? Does the drain end with nothing owed?
2. What do the fixes that this leads to gain, over each transport?

## The method

`peak-short.toml` has 2 million devices and 150,000 sends a second. It ran on 40 relays and 80 load machines, each an eight-core VM on a shared host, with default settings and no link-time optimisation.
Every machine ran `scripts/record-machine`, and `scripts/time-table` made the rows. A VM's packets all pass through one thread of a tunnel, in and out, so that thread's share of a core is how full its link is.

## Forty relays over QUIC, at `a7310dc6`

One run, with seed 401101, for 256 core-hours. **It collapsed.** All 17,979,791 sends that were not moot were acknowledged, and no fork was found. But 1.1 million devices were still behind after the drain, so there is no verdict on loss.

| | The limit | Half | 90% | Last, or slowest 1% |
|---|---|---|---|---|
| **Send to decrypt, above distance** | 0.04 s; 0.23 s at p99 | **2.6 s** | | **50 s** |
| A removal; a join | | 2.6 s; 5.8 s | | 15 s; 40 s |
| Load machines: enrolling; creating groups | | 72 s; 81 s | 75 s; 84 s | 78 s; 85 s |
| The drain | 250 s | Not in 300 s | | |
| *A relay's eight cores, in the two minutes of traffic* | | | | |
| Computing | | 2.4 | 2.7 | 3.0 |
| In the kernel | | 2.2 | 2.4 | 2.5 |
| Withheld by the host | | 0.8 | 3.6 | 4.6 |
| Idle | | 2.3 | 3.9 | 4.6 |
| *Busy, in % of the time* | | | | |
| Sending and receiving: the tunnel's thread | | **81** | 91 | 94 |
| The thread that applies the log | | 73 | 83 | 87 |
| The consensus thread | | 35 | 40 | 48 |
| The disk | | 21 | 28 | 33 |
| *A message's mean wait on that relay, in ms* | | | | |
| For the node's thread | | 5 | 139 | 606 |
| On the way to its leader | | 106 | 141 | 174 |
| For the pulse | | 15 | 24 | 30 |
| For a quorum | 70 to 80 | **478** | 670 | 1,572 |
| To be applied | | 9 | 25 | 44 |
| In the gateway, for the write limit | | **793** | 2,370 | 3,216 |
| In the socket | | 10 | 16 | 58 |
| The lag that it reports to its neighbours | | 3,364 | 5,448 | 7,404 |

Each row is sorted by itself, so a column is not one machine.

**The limits.** The first is what [a program with no consensus or encryption](what-the-machines-carry.md) took on such VMs with a log of 45 MB/s and 55,000 writes a second: one hop of the log and one to a phone, on the median VM.
The drain's is an estimate: about 1.05 billion deliveries were owed, and the forty would serve 4.2 million a second if each were kept as busy as its link allows. They served 2 to 3.7 million.

**What a link costs.** A fit over 775 samples of ten seconds gives the tunnel's thread 26% of a core, plus 1.4 ms for each MB sent, 0.7 ms for each received, 2.3 µs for each packet sent, and 13 µs for each received.
It is off by 7 points on average, and the last two rise together, so it is rough. But packets cost more than the log's bytes do.

### Why the last ones were last

These are read from counters and logs.

1. **More work at the start.** The log began at 93 MB/s, or 655 bytes a record, and settled at 380. That filled every link in the warm-up.
   Each group's first commit logged its whole tree again, although its creation had just done so. Only groups that are founded with their members do that, as the generator's are. So **earlier runs of the peak began with a load that real groups would not make.** It is fixed.
2. **Slow machines.** Hosts withheld over two cores from ten relays, and five of those were in one region.
3. **Waiting for others.** Twelve of that region's thirteen relays fell behind and never served again, with their links 40% busy. They all fetched the log from the one that was current, which sent them 215 MB/s and took 41,000 of their devices too.
   They stayed 4.6 s behind. So a third of the fleet stood idle, and every quorum needed nearly all of the rest.
4. **The drain waited for its slowest relays.** Its 72,000 places are a closed loop. In its last two minutes, 21 relays had no backlog queued while others had up to 3,000. A relay sent its peers twice what it sent to devices.

The load machines were short of processors too: at p99, phones were 3.7 s late to act and 10 s late to read. Hosts withheld over 2.7 cores from a tenth of them.

## After the fixes, at `97324055`

These came in between, and **none was timed by itself on many machines**: the tree that is logged once, [a region that imports](../decisions/a-region-that-is-behind-imports.md), [fewer acknowledgements and a higher floor](../decisions/fewer-acknowledgements-and-a-higher-floor.md), and [backlogs that are shared out](../decisions/backlogs-are-shared-out.md).

Three other things differ from the first run, so **the gain cannot be put down to the code alone.**

- The hosts were quieter. They withheld 0.4 cores from the median relay and 1.5 from the one at 90%, against 0.8 and 3.6.
- Relays had `disk.reserve_mib = 1024`. These VMs' disks claim 270 GB and have 25 free, so the default reserve had emptied the keepers' caches in the first run.
- The run over QUIC started 90 load machines, and kept the 80 that lost least time to their hosts in 12 s. Relays were never chosen.

### Over QUIC

One run, with seed 401202, for 279 core-hours. **Every promise held, and nothing was owed at the limit.**

| | The limit | Half | 90% | Last, or slowest 1% |
|---|---|---|---|---|
| **Send to decrypt, above distance** | 0.04 s; 0.23 s at p99 | **0.17 s** | | **0.44 s**; the longest 4.8 s |
| A removal; a join | | 0.32 s; 0.70 s | | 0.72 s; 1.2 s |
| Load machines: enrolling; creating groups | | 54 s; 81 s | 55 s; 83 s | 56 s; 84 s |
| The drain: a relay has served 99.9% of its part | 111 s | 123 s | 139 s | 146 s |
| *A relay's eight cores, in the two minutes of traffic* | | | | |
| Computing | | 2.2 | 2.4 | 2.5 |
| In the kernel | | 2.2 | 2.4 | 2.5 |
| Withheld by the host | | 0.4 | 1.5 | 2.6 |
| Idle | | 2.7 | 3.3 | 3.5 |
| *Busy, in % of the time* | | | | |
| Sending and receiving: the tunnel's thread | | **78** | 88 | 90 |
| The thread that applies the log | | 53 | 62 | 68 |
| The consensus thread | | 24 | 30 | 34 |
| The disk | | 18 | 22 | 25 |
| *A message's mean wait on that relay, in ms* | | | | |
| For the node's thread | | 2 | 2 | 3 |
| On the way to its leader | | 40 | 59 | 82 |
| For the pulse | | **35** | 37 | 38 |
| For a quorum | 70 to 80 | **151** | 161 | 544 |
| To be applied | | 2 | 3 | 4 |
| In the gateway, for the write limit | | 14 | 26 | 39 |
| In the socket | | 12 | 14 | 23 |
| The lag that it reports to its neighbours | | 71 | 86 | 92 |

The drain's limit is its 924 million deliveries at the best rate that the forty held for 20 s, which was 8.3 million a second. So it is no hardware bound. **The earlier estimate of 4.2 million was wrong,** as it came from starved machines that were refilling their caches.

The log was 47 MB/s from the first second, and every relay served throughout. Phones were 8 ms late to act at p99, but **335 ms late to read,** which counts in the waits. So much of the way from 0.17 to 0.44 s may be the load machines'.
The slowest relay, which lost 2.6 cores, kept 2,500 devices where the best took 26,000. The longest wait for a quorum was on another slow one, which led a shard for a few seconds.

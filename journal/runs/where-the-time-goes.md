# Where the time goes

## The questions for many machines

One machine cannot hold the peak's 600,000 connections, and its loopback never fills.

1. Where does a message's time go at the whole peak on forty relays, and why are the last ones last? Does the drain end with nothing owed?
2. What do the fixes that this leads to gain, on forty relays alone and with edges?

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

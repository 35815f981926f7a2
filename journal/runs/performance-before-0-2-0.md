# Performance before 0.2.0

These runs are of the commits that they name, or else of builds before release 0.2.0. The bugs and limits are given as they stood then.

Every figure here but the engine's comes from [`hawser-load`](../../docs/load.md), and can be had again with the command beside it.
*Excess* is the wait from send to decrypted, less the floor that distance sets
([definitions](../../workloads/FORMAT.md#measuring)).

**The figures on one machine name their commits,** and several predate release 0.1.0. [The journal](../runs/what-the-fixes-cost.md) has what later fixes cost.
All but harbor-day's predate [the round trip that confirms a leader](../decisions/a-majority-confirms-each-batch.md), which counts as excess.

## The main job, on one machine

Each comparison is three alternating runs of two commits over WebSocket, on a 32-core AMD VM that ran nothing else. Each was built with `--profile bench`, and had its own `hawser-load`.
Figures are medians, with the range. Every promise held, and the phones were under 3 ms late to act at p99. The runs of peak-slice for 0.1.0 are from an earlier comparison.

```
target/release/hawser-load run workloads/harbor-day.toml --transport websocket --out /tmp/harbor-day
target/release/hawser-load run workloads/peak-slice.toml --transport websocket --out /tmp/peak-slice
```

| harbor-day | Goal | `414cbc76` | `95ca3a0f` | |
|---|---|---|---|---|
| Excess p99 | 100 ms | 18.5 ms (16.8–20.0) | 103 ms (102–103) | **missed** |
| Deliveries a relay CPU-second | 1.4 times 0.1.0's 29,200 | 24,800 (24,800–25,700) | 22,000 (21,600–22,000) | **missed** |
| Longest removal | 1 s | 469 ms (467–469) | 542 ms (540–544) | met |

| peak-slice | Goal | 0.1.0 | `06970823` | |
|---|---|---|---|---|
| Excess p99 | 100 ms | 184 ms (124–221) | 70 ms (36–102) | met in two runs of three |
| Relay CPU-seconds | Half | 199 (196–202) | 177 (175–178) | **missed**: 0.89 |

harbor-day has nine relays at a light load, where [the consensus thread's wake-ups](../decisions/only-busy-relays-rest.md) add to the cost. peak-slice has half of the peak's log on three.
What limits the CPU is one socket write for nearly every delivery. On loopback that includes waking the phone, and gateways take over half of the time. A machine that is short of processors does far worse.

### What a record costs a follower

Three alternating runs of [`hawser-load follower`](../../docs/load.md#what-a-record-costs-a-follower), built likewise at `7e3d0772`, with `--warm-up 15 --seconds 10 --backlog 1000000`.

| | Goal | 0.1.0 | Now | |
|---|---|---|---|---|
| µs of CPU, over all threads | 2 | 6.5 (6.4–7.6) | 4.3 (4.0–4.5) | **missed** |
| Records a second from a backlog | 1,000,000 | 520,000 (490,000–550,000) | 1,020,000 (750,000–1,220,000) | met in two runs of three |

### QUIC against WebSocket

`hawser-load run workloads/last-hop.toml --transport quic`, or `websocket`: one relay, 15,000 connections and 75,000 deliveries a second. These are ranges over two to four runs on a shared 32-core machine.
The last three rows are a tenth of that load, under `scripts/lossy-link 40 2`. [The journal](../decisions/quic.md) has each run.

| | Goal | WebSocket | QUIC | |
|---|---|---|---|---|
| Packets a delivery | 1.2 | 1.55–1.70 | 1.01–1.12 | met |
| Gateways' CPU a delivery, µs | No more | 15–16 | 17–19 | **missed** |
| Wait p99 at 2% loss, ms | No worse | 344–355 | 270–339 | met |
| The longest wait there, s | | 1.0–1.1 | 2.1–2.2 | |
| Gateways' CPU there, µs | | 14–15 | 25–35 | |

### The morning

In one run of `morning.toml` on such a machine, with `recent_mib = 0`, returning devices had their whole backlog after 2.7 s at p99.
Everybody else's excess p99 was 49 ms against a goal of 100, and removals took 0.985 s against 1 s, though a relay lost power.

Capacity on four cores, and other shapes of traffic, were [last measured before 0.1.0](../runs/performance-up-to-0-1-0.md#capacity-on-one-machine).

## Against NATS JetStream

`harbor-day.toml` at full size, through nine `nats-server` 2.15.1 processes or nine Hawser relays (`4bbfe5d`), in the three earlier rounds.
NATS [is asked to do less](../../docs/load.md#through-nats-for-comparison): it has no keys or commits, and keeps a message on
three nodes. Every run made 8.3 to 8.4 million deliveries, and lost, repeated and reordered none. *Stolen* is the CPU-seconds that the host withheld.

```
target/release/hawser-load run workloads/harbor-day.toml --peer nats --peer-streams 72 --out /tmp/nats
```

| In order of running | Stolen | Excess p50 | **Excess p99** | Catch-up p99 | Relay CPU-s | **Deliveries a CPU-s** | Largest node |
|---|---|---|---|---|---|---|---|
| **Hawser** | 2 | 7.5 ms | 14.9 ms | 189 ms | 256 | 32,700 | 867 MB |
| NATS | 17 | 7.4 ms | 35.9 ms | 300 ms | 913 | 9,200 | 2,390 MB |
| **Hawser** | 3 | 7.7 ms | 15.9 ms | 190 ms | 265 | 31,600 | 857 MB |
| NATS | 585 | 21.3 ms | 1.66 s | 1.33 s | 902 | 9,200 | 2,589 MB |
| **Hawser** | 74 | 8.1 ms | 20.6 ms | 192 ms | 270 | 31,000 | 864 MB |
| NATS | 323 | 17.9 ms | 138 ms | 335 ms | 899 | 9,300 | 2,385 MB |

The baseline's three runs lost 1, 3 and 434, and those with the longer pulse 1, 170 and 67.

- **Hawser takes under a third of the CPU for each delivery.**
- **It is ahead at p99, by about half.** NATS's last two runs were starved by the host, and are no fair measure of its waits. But the best
  p99 that we have had from NATS in any run is 28.6 ms, and Hawser's worst here is 20.6.
- **The medians are level** in the quiet round. NATS has done better elsewhere: 4.3 to 7.2 ms.
- **NATS is ahead on disk:** 0.6 GB against 2.4.
- NATS's memory is with `GOGC=400`, which spends memory to save CPU.

We chose 72 streams a region from the runs below, though 9 may be as good. The Intel VM was shared, with a load average of 17 to 160. A busy machine
wakes threads less often, which we take to be why both systems made more deliveries a CPU-second there.

| Other runs | Streams | Excess p99 | Deliveries a CPU-s |
|---|---|---|---|
| NATS, 12 s, a quiet AMD VM | 9 | 28.6 ms | 7,700 |
| NATS, 12 s, an AMD VM on a busy host | 24; 72 | 46.0; 33.7 ms | 8,100 |
| NATS, Intel | 9, twice; 24; 72 | 30.0, 56.1; 59.8; 29.3 ms | 11,600 to 13,900 |
| NATS, Intel, `GOMAXPROCS=2` | 9 | 71.9 ms | 12,500 |
| Hawser at `a268043`, Intel | | 22.0, 25.2, 34.5 ms | 40,800 to 43,700 |

| Worse runs, with a load average of 100 to 375 | Excess p99 | Deliveries a CPU-s | |
|---|---|---|---|
| Hawser | 637 ms | 46,000 | These two ran at the same time, and stalled at about the same instants. |
| NATS, 24 streams, `GOGC=200` | 2.33 s | 18,500 | Its largest node took 1,426 MB. |
| NATS, 3 streams | 113 s | 17,400 | 20,877 deliveries were still owed after the drain. [Our client may be partly to blame](../runs/nats-as-a-yardstick.md). |

## Matrix Synapse, for context

One Synapse 1.167.1 process on SQLite, untuned, with a population shaped like harbor-day's scaled down by 125: 400 devices in 12 rooms,
160 of them long-polling `/sync`. That population would send 30 messages a second. Every delivery was checked, and none was lost.

```
pip install matrix-synapse aiohttp
python3 scripts/synapse.py 2 8 30
```

| Sends/s, for 30 s | Deliveries | Wait p50 | p99 | Deliveries a CPU-s | In a worse run, at a load average up to 400 |
|---|---|---|---|---|---|
| 2 | 817 | 0.22 s | 0.87 s | 120 | p99 1.0 s; 114 a CPU-s |
| 8 | 3,786 | 3.5 s | 7.1 s | 121 | p99 11 s; 128 |
| 30 | 15,661 | 22 s | 31 s | 369 | p99 204 s; 326 |

The first run had top priority on the same busy VM. There was no TLS, replication, distance, churn or catching up, and the ciphertext was noise.
Synapse does far more for each event than a relay does, and can be split into workers. This shows an order of magnitude only: Hawser makes
about a hundred times as many deliveries a CPU-second.

## The MLS engine

`cargo bench -p hawser-mls --bench peers`, one thread, one run of `a31c087` at top priority on a busy 32-core VM. All its goals
were met. The commit is a rotation in a full tree.

The benchmark's credentials are short. Hawser's certificates would add about 1.5 MB to a member's heap, by estimate. An earlier
run with no priority, at a load average near 200, missed the goal for decrypting at 32 and 1,000 members (78 and 59 µs).

## The newest message, behind a backlog

A device reads a backlog in order, and then shows or sends. This times that wait behind 2,000,000 messages and 4,000 commits:

```
scripts/backlog build /tmp/backlog 2000000 4000
scripts/backlog run /tmp/backlog bash -c 'time target/release/hawser read Busy -n2'
```

## Storms, decay and catching up

Full-size runs, one each, built without link-time optimisation. The 32-core VM was also running other load
tests and compilers, with a load average of 100 to 200. No run broke a promise.

```
target/release/hawser-load run workloads/storm.toml --out /tmp/storm
```

| Workload | Figure | Goal | Baseline | Now |
|---|---|---|---|---|
| storm (`d92fdf4`) | Rotation wait p99 | 5 s | 2.25 s | 3.20 s |
| | Uploads per rotation | 3 | 1.39 | 1.07 |
| | Removal wait p99 | 1 s | 1.58 s | 0.85 s |
| | The group's delivery wait p99 | 2 s | | 0.29 s |
| | Other groups' excess p99 | 100 ms | 124 ms | 93 ms |
| decay (`d92fdf4`) | Removal wait p99 | 1 s | 1.11 s | 0.87 s |
| | Median encryptions from 100 s on | 40 | 26 | 26 |
| | Other groups' excess p99 | 100 ms | 131 ms | 40 ms |
| catch-up (`333e386`) | Returning devices' wait p99 | 20 s | 82 s | 6.6 s |
| | Other groups' excess p99 | 100 ms | over 1 s | 43 ms |

Rotations are slower than at the baseline because removals now go first. Part of the gain in excess, and most of
it in catching up, is [the load generator's](../decisions/throngs-wait.md) and not the relay's. With another seed
(21), storm gave 3.85 s, 1.11, 0.78 s, 0.44 s and 75 ms.

**On a quiet machine** (32-core AMD VM, `e7424be`, a release build, one run each) every goal was met with more room, and the phones
were under 2 ms late:

| | Other groups' excess p99 | The large group's | Removal wait p99 | |
|---|---|---|---|---|
| storm | 19 ms | 68 ms | 0.85 s | Rotation wait p99 3.0 s, at 1.01 uploads each |
| decay | 17 ms | 142 ms | 0.71 s | A median of 26 encryptions from 100 s on |
| catch-up | 19 ms | 130 ms | 0.34 s | Returning devices' wait p99 0.42 s |

**What repair costs each member.** Its budget is 512 bytes for each member of the group, an hour: 4.1 MB here.

| Workload | Damage | Repairs | Bytes | Median encryptions from 100 s on |
|---|---|---|---|---|
| one-storm | 300 rotations | 40, ending 12 s after the storm began | 0.31 MB | |
| decay | 2,000 removed, 1,000 added | 119 | 0.77 MB | 26 |
| fresh-tree | 8,000 added at once, a quarter online | 239, the last at 80 s of 130 | 3.3 MB | 28 |
| power-of-two | 4,000 grow to 4,600 | 6 | 0.07 MB | 18 |
| | 4,300 shrink to 3,300 | 65, the last at 73 s of 130 | 0.69 MB | 24 |
| | 4,097, with some coming and going | 6 | 0.02 MB | 16 |

**Slow readers and long backlogs.** In `unruly.toml`, 1,500 devices stop reading in the middle of a storm, 4,000
drop, and 1,015 return from far behind. Rotation wait p99 was 3.4 s, removal wait p99 0.66 s, and the other groups'
excess p99 40 ms. The largest relay reached 1,090 MB, which misses that file's goal of 1 GB. With each of those
events cut to one device it reached 1,011 MB, so the readers are not the cause.

[Racing and strict turns](../decisions/fold-rather-than-race.md) and
[refusing every old message](../decisions/a-short-window.md) are measured in the journal.

On busier machines, [some runs missed](../runs/performance-up-to-0-1-0.md#worse-runs-of-storms-decay-and-catching-up) the goals for removals and for other groups.

## A device's backlog and history

One group has 200 uneven senders, and a commit for each 500 messages. The relay is on loopback and the stores are in memory, on a 32-core AMD VM with a load average near 100. A real disk and network will be slower.

| Reading a backlog | Goal | Messages a second |
|---|---|---|
| Command line, 200,000 messages, three runs, using 2.3 cores | 60,000 | 83,000, 76,000 and 82,000 |
| The same with 2,000,000, one run, competing with the machine's other work | 60,000 | **46,000, a miss** |
| 200,000, competing likewise, held to four cores and with the store on a disk, one run | 60,000 | **43,000, a miss** |
| Chromium, 100,000 messages, one run | 15,000 | 22,000 |

With 2,000,000 messages stored, `read`, `groups`, `react` and a search for a common word take 0.1 to 0.3 s and 31 MiB, about what they do with 1,000. A search that finds nothing reads everything, in 6 to 8 s of CPU.

## Serving a night's history

[`hawser-load catch-up`](../../docs/load.md#how-fast-a-relay-serves-history) reads 1.5 GB of cold history through one of nine relays. These are three runs on a busy 32-core machine, over loopback.
[The journal](../decisions/history-has-its-own-threads.md#measured) has each, and the one short run of `morning.toml`, which missed two of its goals.

| | Records a second | p99 of live sends meanwhile, against 76 to 79 ms |
|---|---|---|
| From the region's keepers, before and after a restart | 960,000 to 1,640,000 | 79 to 101 ms |
| With one of its three keepers dead | 730,000 to 780,000 | 83 to 87 ms |

A million records a second takes about three cores and 32,000 reads of 11 KB from the region's disks. On a real network it would take 3 Gbit/s to devices, and nearly as much from peers.

## A month of churn

```
cargo bench -p hawser-sequencer --bench month
```

This ages 2 million devices and 60,000 groups by 31 days, in one node's sequencer, with a fifth of all memberships replaced each day. It takes
about 13 minutes and 10 GB of memory. It leaves out the log, the archive and the connections, and its restore reads files that are in the page cache.

The ranges are of two seeds, on an idle VM. [The journal](../decisions/a-month-of-churn.md) has every run.

## On separate machines

### The full peak

**The goal of 100 ms is missed, and so is that of 1 s.** This is one run of the first minute of `peak-short.toml` at `f1688e7b`, over QUIC with default settings: 2 million devices, 30% of them online, and 150,000 sends a second.
It had 40 relays and 60 [load machines](../../docs/load.md#on-many-machines), all eight-core VMs, and round trips of 70, 80 and 150 ms between regions.

The hosts were busy, and withheld about one core from the median relay and over four from the worst. Three relays held deliveries for 6 to 21 s and kept most of their devices, while the best ten, at 0.08 to 0.15 s, were full. This is open bug [N231](../bugs/n231-forty-relays-fall-behind-at-the-peak.md).
All of such a VM's traffic passes through one thread, which at this load adds 20 to 40 ms to every hop, even for [a bare program](../runs/what-the-machines-carry.md). None of this shows what real network cards would do. WebSocket was last run on an earlier version, where its p99 was ten times QUIC's.

**`peak-loss.toml` fails.** In one run over QUIC, a region that lost power had its votes back in 40 s, against 60, but some sends waited 20 s, against 5.
After 19 relays were lost, the rest were full, and [some sends were never answered](../bugs/n436-full-relays-shut-out-senders.md).

The journal has [each run](../runs/following-the-bottleneck.md), and those of [earlier](../runs/the-peak-after-the-redesigns.md) [versions](../runs/performance-up-to-0-1-0.md).

### At ten and a hundred times the peak

This is arithmetic from the costs above. At the measured 306 bytes a message, the peak writes about 46 MB/s of log.

| What | Divides among relays? | At the peak | At 10 times | At 100 times |
|---|---|---|---|---|
| Applying the log, on one thread: 2.5 µs a message, with requests | No | 0.38 core | 3.8 cores | 38 cores |
| Log into every relay, and synced | No | 46 MB/s | 460 MB/s | 4.6 GB/s |
| Directory, seats and trees: about 3 KB a device, less the cache of history | No | 6 GB | 60 GB | 600 GB |
| Log across the wide area, two copies | No | 92 MB/s | 920 MB/s | 9.2 GB/s |
| Fan-out: 15 µs a live delivery | Yes | 57 cores | 570 cores | 5,700 cores |
| Thirty days of history, coded | Yes | 127 TB | 1.3 PB | 13 PB |

Given the links, the thread that applies the log binds first, near 400,000 sends/s on these processors, and adding relays does not help it. Applying shards
on several threads would reach ten times the peak, on machines with 10 Gbit/s links.
A hundred times is beyond one cluster in which every node votes. It needs groups divided among cells of 40, and then the promise is any minority
of each cell.

## The web app

Six runs of `make bench-web`, in headless Chromium on a busy 32-core Xeon VM, with the relays on loopback. A phone and
a real network will be slower. The group has 8,000 members and a full tree, and its 500 epochs are key rotations by 25
of them. Joining and catching up run from the network's return until the page shows a message that was sent last.

| | Target | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| The machine's load average, at the end | | 25 | 50 | 31 | 154 | 56 | 47 |
| Joining, s | 3 | 1.4 | 1.6 | 1.7 | **3.1, a miss** | 1.8 | 1.7 |
| Catching up on 500 epochs, s | 3 | 0.6 | 1.0 | 0.7 | 1.7 | 0.7 | 0.9 |
| Listing the members, ms | | 120 | 125 | 117 | 188 | 148 | 137 |
| Finding one, ms | | 45 | 55 | 66 | 111 | 71 | 83 |
| Catching up on 50,000 messages, s | | 8 | 11 | 11 | 11 | 9 | 9 |
| Opening the app with those, s | | 0.7 | 0.8 | 0.9 | 1.3 | 0.6 | 0.8 |
| Searching them, ms | | 87 | 78 | 71 | 101 | 65 | 131 |
| Late frames, of 600, scrolling at 3,000 px/s | | 1 | 6 | 7 | 22 | 3 | 10 |
| A first message, with its change of key, s | | 0.3 | 0.3 | 0.4 | 0.5 | 0.3 | 0.4 |
| The longest frame in any of this, ms | No freeze | 83 | 67 | 83 | 133 | 83 | 100 |

Every file of the app comes to **1.68 MB** with gzip, **a miss** against a target of 1.5 MB. WebAssembly is 1.5 MB of that. [The
journal](../decisions/neighbours-share-a-page.md) says where joining's time goes.

# The worst morning and the peak on many machines

## The questions

One machine cannot hold the phones of even one relay's morning beside its share of the peak, and its loopback never fills.

1. **Nine relays and 27 edges, each with a full-size load of devices.** Where does the time go in the peak's traffic, and then in the worst morning, now that reads are paced? Which link fills first?
   After the changes, does that collapse still come, with edges of the size that `hawser size` asks for? Nine relays show that for a fifth of the cost of forty.
2. **Forty relays with edges.** After the changes that this leads to, does `worst-morning.toml` meet its aims, and does every promise hold?
3. **Forty relays.** What are the peak's excess p99 and its wait for a quorum over WebSocket, after the same changes?
4. **Nine relays, once more.** With the fixes that the forty led to, and a generator that keeps live phones on time, does the morning end with every promise held?

## The method

Every machine is a VM on a shared host, and none was chosen. Relays and load machines have eight cores. Phones use WebSocket, and programs have thin link-time optimisation.
A VM's packets all pass through one thread of a tunnel, which takes its cores too. That thread's share of a core is how full the link is.
The night is played in the 105 s before the start, and page caches are emptied in the warm-up. A power cut is a partition and then a kill, and unsynced writes are not dropped.
Each figure is one run. In the tables each row is sorted by itself, so a column is not one machine.

## Nine relays and 27 edges, before the changes

This is `ed4e775d` playing `worst-morning.toml --scale 4.444`, with 34 crews, on edges of two cores and 18 load machines. It took 54 core-hours. Relays had `archive.recent_mib = 0` and `disk.reserve_mib = 1024`.
The morning began at 35 s, so that the peak's traffic ran alone first. The first region had no power from 125 to 175 s. Traffic ended at 195 s, and the drain had 120 s.

**It failed.** Every send was acknowledged, but 110,000 devices were behind at the end, so there is no verdict on loss or forks. One send waited 143 s. The load machines were short of cores too, and phones acted 16 s late at p99.

| | Aim at p99 | Half | Slowest 1% |
|---|---|---|---|
| The reply is saved | 4 s | 10 s | 80 s |
| The backlog is read | 60 s | 79 s | 181 s |
| Others' excess | 1 s | 0.36 s | 71 s |

Cells are the median machine and the last.

| | The peak alone, 20 to 35 s | The morning, 65 to 110 s |
|---|---|---|
| *Relays* | | |
| Cores computing or in the kernel | 1.9; 2.5 | 2.9; 3.4 |
| Cores withheld by the host | 0.3; 3.1 | 0.5; 2.7 |
| The link's thread, % busy | 44; 57 | 61; 82 |
| MB sent a second | 27; 33 | 163; 195 |
| Devices, in thousands | 0.4; 1.7 | 2.1; 7.4 |
| Mean wait for the pulse, ms | 7; 9 | 18; 20 |
| For a quorum, whose distance is 70 to 80 | 88; 91 | 109; 133 |
| *Edges* | | |
| Cores idle, of two | **0.3**; 0.9 | 0.3; 0.9 |
| The gateway's threads running, % of a core | 39; 44 | 42; 51 |
| Waiting for a core | **68**; 94 | 80; 119 |
| Thousands of packets received a second | 20; 34 | 19; 29 |
| Thousands of live deliveries | 32; 49 | 28; 43 |
| Of history | 0.7; 2.5 | 82; 146 |
| Mean wait in the gateway, ms | **84**; 191 | 78; 197 |

These causes were read from counters.

1. **Two cores are too few for an edge on these VMs.** The tunnel and the VM's own agent took about one, and the host withheld a fifth. `hawser size` asks for 1.8 for the edge alone.
2. **Slow edges gave live devices back to the relays.** Those went from 400 devices each to 11,000, and their links to 91%. A quorum then took 194 ms with no fault, and about 300 with a region down, whose distance is 150.
   One relay had 5,400 reads pending and made 106 fetches a second. The edges then had idle cores, and did not take the devices back.
3. **A relay's own requests for history waited behind the answers that it owed,** which were held to 64 MiB/s. We first blamed the pacing for the 106 fetches, and missing keepers for the fetches of fragments. Both guesses were wrong: with six of nine up, a fragment is the whole segment.
4. **A slow relay kept its backlogs.** One that lost four cores held 3,000 for minutes, while its two neighbours had almost none.
5. **The pulse lengthened with nothing to gain.** In the first 20 s it was 19 to 28 ms on links that were 40% busy.

## Nine relays and 27 edges, after the first changes

The same workload, on edges of four cores and 22 load machines, with the default `recent_mib`, for 67 core-hours. So **the gains cannot be put down to the code alone.**
The build had [home copies and gathered readers](../decisions/history-crosses-once.md), [packing](../decisions/every-hop-is-packed.md), [the changes to the quorum](../decisions/the-quorums-wait-at-the-peak.md), and the fixes of the write limit and of reads.

Relays kept 20 to 470 devices each until the fault. The pulse was 5 to 7 ms, and a quorum took 88 to 94 ms, or 185 with the region down. Edges held records for 2 ms.

**It failed again, with no verdict on loss, but now in the load machines.** Hosts withheld up to four cores from some, whose phones then sent up to 190 s late. That made every part's p99, and [the generator was changed](../decisions/phones-share-processors.md).
On the six machines that were under 30 ms late, the excess before the morning was 43 to 58 ms at the median and 160 to 380 at p99. A reply took 1.9 to 2.3 s at the median and 2.7 to 6.4 at p99, and a backlog 14 to 16 s at the median.

## Forty relays and 100 edges

`worst-morning.toml` at full size, with the morning and its fault put off by 40 s, so that the peak's traffic ran alone until 45 s. Edges had four cores, and there were 116 load machines. It took 494 core-hours.
Relays had default settings but for `disk.reserve_mib = 1024`. The build had the changes above, **and [short names in the log](../decisions/every-hop-is-packed.md#short-names-which-lost),** which were only afterwards found to cost the node's thread a third more for each record. They are not in this release.

**It collapsed, and did not recover.** 190 s after traffic ended, 9 million of 30.5 million sends were unacknowledged. One load machine ran out of descriptors in the drain, and its process of phones died. So there is no verdict on loss or forks.
The other load machines are not to blame: phones were 37 ms late to act at p99, and 1.9 s late to read.

| | Aim at p99 | The limit | Half | Slowest 1% |
|---|---|---|---|---|
| Excess, in the peak alone | 0.3 s | 0.03 s; 0.23 s at p99 | 0.16 s | 16 s |
| By the reader's region: first; second; third | | | 0.37 s; 0.14 s; 0.10 s | 43 s; 3.4 s; 3.6 s |
| The reply is saved | 4 s | 1.2 s | 60 s | Never |
| The backlog is read | 60 s | 12 s | Never | Never |
| Others' excess | 1 s | | 6.6 s | 204 s |

The first limit is [the bare program's](what-the-machines-carry.md). The others are a phone's 10 Mbit/s at 300 bytes a record. Cells below are the median machine, the one at 90%, and the last.

| | The peak alone, 10 to 40 s | The morning, 55 to 90 s | After the fault, 165 to 200 s |
|---|---|---|---|
| Thousands of records a second | 145 | 129 | 45 |
| *Relays* | | | |
| Cores computing | 1.4; 1.8; 2.0 | 1.9; 2.1; 2.3 | 2.2; 2.3; 2.7 |
| In the kernel | 1.8; 2.1; 2.3 | 2.0; 2.2; 2.5 | 2.5; 2.6; 2.8 |
| Withheld by the host | 0.7; 1.6; 3.5 | 0.6; 1.4; 4.0 | 0.7; 1.6; 3.7 |
| Idle | 3.6; 4.7; 5.2 | 3.3; 3.9; 4.1 | 2.9; 3.5; 3.9 |
| The link's thread, % busy | 55; 63; 68 | 64; 68; 76 | **89**; 93; 96 |
| The node's thread | **74; 90; 94** | **87; 94; 96** | **90**; 94; 98 |
| The disk | 23; 30; 44 | 19; 25; 36 | 13; 19; 30 |
| Devices, in thousands | 0.1; 0.1; 0.2 | 0.5; 1.0; 1.5 | **19**, which is full |
| Mean wait for the node's thread, ms | 1.5; 18; **1,469** | 58; 654; 2,328 | 890; 1,461; 9,249 |
| To the leader | 33; 44; 56 | 66; 77; 88 | 233; 510; 1,670 |
| For the pulse, of a batch's oldest message | 10; 13; 15 | 2; 12; 14 | 6; 8; 9 |
| For a quorum, whose distance is 70 to 80 | 111; 145; 178 | 168; 189; 204 | 894; 1,040; 2,078 |
| *Edges* | | | |
| Cores idle, of four | 1.5; 2.0; 3.1 | 1.4; 1.8; 3.2 | **2.6**; 3.3; 3.9 |
| The link's thread, % busy | 70; 80; 85 | 68; 76; 80 | 29; 41; 53 |
| Devices, in thousands | 8.8; 9.2; 9.5 | 8.8; 9.7; 10 | **2.6**; 4.7; 6.5 |
| Thousands of deliveries of history a second | 0.6; 1.3; 2.0 | 86; 158; 210 | 7; 30; 55 |

**The links had room.** From 55 to 90 s the cluster delivered 12 million records of history a second beside the peak's traffic, where its best had been 8.3 million with none.
Relays sent each other 44 MB/s of it in all, which is 0.01 bytes for each byte at 300 bytes a record. With the region down that was 0.36. Crews are in one region, which flatters the first figure.

### Why the last ones were last

These are read from counters, and none was traced.

1. **The node's thread is now what fills first.** It was 74% busy in the peak alone, where [earlier runs](where-the-time-goes.md) had 53 to 57%. By the measurement on one machine, short names would explain most of that.
2. **Two leaders were saturated from the start, and kept their work.** Each led three shards and fed three edges, and refused 15,000 posts a second, while 25 relays led nothing. That is the first region's 43 s.
3. **Reads took the rest of that thread.** Once the morning began it was 87% busy on the median relay, and the log fell behind before any fault.
4. **Edges then gave their devices to the relays, which never gave them back.** The lost region added its own. Relays' links filled, a quorum took a second, and edges stood idle. It was still so at the end of the drain.

## Nine relays and 27 edges, after the last changes

The nine relays' workload again, at `de21c7c5`, with edges of four cores and 28 load machines, for 78 core-hours. Short names were out, and the fix for [XP31](../bugs/xp31-late-relays-kept-their-devices-beside-idle-edges.md) was in.
The hosts were busy: they withheld 1.1 to 2.6 cores from the median relay before the fault, and up to five from the worst. Phones were 220 ms late to act at p99, and 2 s late to read.

**Nothing was lost or forked, every send was acknowledged, and nothing was owed at the limit.** P2 broke, as [a send waited for 74 s](../bugs/xp32-a-send-waited-74-s-on-an-edge.md).

| | Aim at p99 | Half | Slowest 1% | The same on the median load machine |
|---|---|---|---|---|
| Excess, in the peak alone | 0.3 s | 0.19 s | 0.84 s | 0.66 s |
| The reply is saved | 4 s | 2.2 s | 9.5 s | 5.0 s |
| The backlog is read | 60 s | 16 s | 142 s | 49 s |
| Others' excess | 1 s | 0.18 s | 1.9 s | 0.8 s |
| A removal | 2 s | 0.33 s | 1.8 s | |

The slowest backlogs were on two load machines whose phones were over a second late. With the region down, the median relay had up to 1,300 devices and the worst 6,500, and the log kept its full rate.
A quorum took 125 to 131 ms while hosts withheld most, and 91 when they did not. The pulse was 30 ms then, so the peak alone was slower than in the run before.

## What stands in the way

- **[One thread](../bugs/xp34-one-thread-fills-at-the-peak.md) applies every log, admits every request and plans every read.** With edges it fills at about the peak, while links are 55% busy and half of the cores idle. Applying shards on several threads would end that, and was not tried.
- **Without edges it is still the link.** [A delivery takes two packets](what-a-delivery-costs-in-packets.md), of which none could be removed.
- **The third question has no answer.** Forty relays alone were not run, as this run had taken the machine-hours of two.

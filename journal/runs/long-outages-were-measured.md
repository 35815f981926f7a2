# Long outages, measured against their limits

All of this is at `a7310dc6`. The simulator's times are virtual, with two or three seeds a scene. *Lopsided* has round trips of 60, 110 and 240 ms between regions, and 60 ms to phones.

| | Limit | Simulator | Real relays |
|---|---|---|---|
| A leader loses power, pauses, is cut off or hangs | 2.5 s | 1.2 to 1.5 s | [1.3 to 2.4 s](the-peak-with-collectors-and-edges.md), earlier |
| A region loses power or is cut off, and then a leader | 5 s | 1.5 to 1.9 s on 3, 3, 3. Lopsided, 2.0 to 2.5 s on 5, 4, 4, and 2.0 to 2.2 s on 6, 5, 2, which spares no leader | 2.8 to 4.6 s, and then 2.5 to 3.3 s |
| Wait p99 while a region is out | 1 s | 674, 679 and 1,193 ms, lopsided | Not measured apart from the stalls |
| A region's power cut at the peak | 10 s | | Not run: [N590](../bugs/n590-a-regions-loss-at-the-peak-stalls-sends.md) |
| Sends after a total power cut | 15 s | | **Failed** on a starved machine: see below |
| An emptied relay serves | 60 s | | 1.3 s |

## A region's loss

`region-out.toml` ran on a quiet machine of 32 cores, over QUIC and without habits. Every promise held. The waits include the stalls.

| | The region's stall, s | The leader's, s | Wait p50, ms | p99, s | Longest, s |
|---|---|---|---|---|---|
| `f1688e7b` | 3.39, 3.48, 3.84 | 3.39, 3.48, 5.48 | 559 | 2.5 to 2.7 | 14 to 20 |
| Now, seeds 31780, 17407 and 13888 | 2.79, 4.57, 3.47 | 3.27, 2.50, 2.49 | 320 | 2.24, 2.20, 2.02 | 13.9, 9.8, 20.7 |

The longest waits are recipients': others had those messages after a second.

**The stages,** for the slowest sender of a lopsided scene, who waited 2.15 s. It suspected its relay after 0.9 s, and had another's Challenge 0.4 s later. The greeting took 0.17 s, and its send 0.67 s. Every shard had a leader by 1.3 s, which was sooner.
The first stage is [a timer that must outlast a pause](../decisions/devices-move-sooner.md), and the rest is distance. So we cut nothing.

**The p99 of 1,193 ms** is one stand-in's handover to the preferred node, which closed a shard for 0.85 s in a window of 5 s. By arithmetic the longest path in that layout takes 650 ms.

## A rebuild of 10.9 GB, with a second loss

This is one run of `rebuilding_an_emptied_disk`, with 13 optimised relays at a load of 140 to 190. **Their data was in memory,** as the disk had no room for it.

| | Serving | Ready | History read | Written |
|---|---|---|---|---|
| The first emptied relay | 1.3 s | 70.9 s | 153 MB/s | 31 MB/s |
| The second, emptied half way through that | 1.3 s | 54.7 s | 199 MB/s | 40 MB/s |

The 10,800 parts were rebuilt 21,848 times, so the two shared few reads. The setting allows 403 MB/s for both together, and the storage took 3,786. So the setting binds long before this storage does, and we did not trace the gap to it.
Meanwhile 42,640 messages arrived in order, with waits of 56 ms at p50, 272 at p99 and 480 at most. Forty relays, real disks and real links are still not measured.

## A total power cut

`blackout.toml` with `--scale 4` ran once, at a load that reached 580. It resumed with no operator and lost nothing, but **broke P2 and P14**: sends stalled for 96 s with a majority up.
Its phones were 5.9 s late to act at p99. That the load caused the stall was not shown, so this needs a quiet run.

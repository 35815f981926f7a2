# History crosses once: each relay keeps its region's shards, and a group's readers share an edge

## The problem

In [the peak's drain](../runs/the-peak-with-failures.md) a relay sent its peers 85 MB/s for the 96 that it sent to devices. A keeper is chosen for each segment, so twelve runs in thirteen were on a neighbour.
On the worst morning each relay would send 127 MB/s to its edges, and send and receive nearly as much again from its neighbours, beside a log of 47. Its link carries about 250.

A byte must reach the edge or relay that has its reader. So the limit is no bytes between relays, and one copy to an edge for all the readers who come within a cache's lifetime.

## Between relays

Every node has each segment in memory as it is stored, and threw away twelve in thirteen. Nine reads in ten are of the region's own shards. At the peak the disk was 17% busy, and a third of it is spare.
So a node now keeps *home copies* of all its region's shards, within the keeper's hours and budget, and asks its own disk first. No device moves, and no format changes.

The rival gives each shard one keeper, and refers a long backlog to the keeper of its largest group. [The patch](../tried/history-designs.patch) has that, and a switch for each change here.

These are bytes between relays for each byte of history, from `scripts/history-bytes`, on fifteen relays over WebSocket. Each is one run on a busy machine, which spoils times but not counts.

| `stragglers.toml` | One by one | The drain | The busiest relay, over the mean |
|---|---|---|---|
| A keeper for each segment | 0.80 | 0.86 | 1.33 |
| A keeper for each shard, and referrals to it | 0.57 | 0.40 | 2.47 |
| **Home copies** | **0.08** | **0.08** | 1.27 |

A device's other groups are in other shards, so the rival cannot get much below a half, and a shard's readers all come to one relay. What home copies leave is the tenth of the seats that are abroad.

We then alternated the commit before with all of these changes, three times each on a quiet machine. That was `stragglers.toml` cut to 35 s, under `scripts/thin-links 36mbit`. Phones were 81 to 248 ms late at p99.

| | Before | After |
|---|---|---|
| No edges: between relays | 0.71, 0.71, 0.70 | 0.07, 0.07, 0.07 |
| The same in the drain | 0.60, 0.63, 0.63 | 0.08, 0.08, 0.08 |
| The backlog is read, p99, s | 14.7, 18.4, 15.1 | 12.0, 10.7, 10.0 |
| A delivery's wait, p50, s | 0.50, 0.85, 0.62 | 0.98, 0.47, 0.37 |
| 18 edges: between relays | 0.79, 0.77, 0.81 | 0.09, 0.08, 0.08 |
| The backlog is read, p99, s | 17.2, 16.8, 16.3 | 11.6, 10.7, 11.3 |
| A delivery's wait, p50, s | 0.43, 0.77, 0.53 | 0.82, 0.40, 0.37 |
| Referrals by edges | 496, 449, 541 | 197, 149, 159 |

The host withheld 200 CPU-seconds in the second run before and the first after.

**Cost,** by arithmetic. Each of Harborline's disks holds about 0.5 TB more, and writes up to 19 MB/s more at the peak. Left to the kernel, those writes would go in bursts ahead of the log's syncs.
So they are made one at a time, with a sync for each mebibyte, and given up on a disk that takes 5 s over one. They are evicted first, and never refilled.

A script that synced a log of 47 MB/s every 20 ms found that cheap on a fast disk. Its p99 was 1.9, 1.8 and 2.2 ms beside a keeper's copies alone, and 2.2, 2.0 and 3.7 ms beside fourteen times as many, written so.
With one sync for each file it was 3.4 and 4.3 ms. A slow disk was not tried.

The simulator's crowd on thin links (XP1 to XP3) now crossed no link, and so tested nothing. It runs without home copies, as before, and once with them.

| Not built | Why |
|---|---|
| Copies of every region's shards | Two and a half times the writes for the last tenth. It would help only while a region is down |
| Edges that read from keepers | Forty times thirteen links, each needing the grants that only an edge's own relay has |
| A larger cache on the relay | A night is 1.3 TB, and a group's members return minutes apart |

## From a relay to its edges

The Hello names a group of at most 256 seats, chosen before the device knows what it lacks. The relay does know. So a session that lacks 1,024 records of some group goes to that group's edge, by rendezvous hashing, and released devices do too.

- **The load is bounded.** An edge reports how many such readers it has. One with over 1.1 times the mean, and four besides, is passed over. That is how edges share out backlogs, and no reader moves twice for it.
- **An edge's gateways pool their caches.** A page had crossed the link once for each.
- **No history is sent ahead of the Referral.** A window of it used to be, and was sent again by the edge.
- **A user who waits is served by the relay for 3 s,** and then referred too. Before, a starved relay kept such a device for ever.

The bound comes from a model of one region: 60 crews on 40 edges, two returns a second in each, 11 s to read, pages that last 20 s, and reports that are half a second old. Three seeds:

| | Bytes to edges for each byte of history | The busiest edge, over the mean |
|---|---|---|
| At random | 0.51 to 0.52 | 1.39 to 1.41 |
| No bound | 0.03 | 3.36 to 3.49 |
| 1.25 times the mean, and 16 | 0.04 to 0.05 | 1.83 to 1.85 |
| **1.1 times, and 4** | 0.07 | 1.39 to 1.42 |
| The mean, and 2 | 0.10 to 0.11 | 1.29 to 1.31 |

## Each by itself

This is `shift-change.toml` cut to 18 crews of 16, who return in 12 s with 4,000 messages each, under `scripts/thin-links 26mbit` with packets of 16,000 bytes. A phone's own link needs about 5 s.
All rows are one build with the patch's switches, and have [XP20](../bugs/xp20-busy-edges-gave-their-devices-to-the-relays.md)'s fix. Four ran at once on a quiet machine, alternating with the other four, three times. Phones were 1 to 4 ms late at p99, but up to 336 ms in the first run of the rows marked †.

| | Between relays | Relays to devices | To edges | Reply, p99, s | Backlog, p99, s | Others' excess, p99, s |
|---|---|---|---|---|---|---|
| No edges † | 0.63 to 0.68 | 1 | | 3.4, 3.2, 3.7 | 19.4, 19.7, 17.9 | 0.87, 0.64, 0.60 |
| The rival | 0.27 to 0.30 | 1 | | 4.4, 4.6, 6.4 | 16.3, 15.9, 18.3 | 0.53, 0.66, 0.62 |
| **Home copies** | 0.00 | 1 | | 2.4, 2.1, 2.4 | 7.4, 6.8, 7.1 | 0.57, 0.59, 0.60 |
| 18 edges † | 0.59 to 0.69 | 0.45 to 0.49 | 0.52 to 0.59 | 5.3, 4.6, 4.4 | 14.9, 14.8, 14.6 | 1.01, 1.11, 1.14 |
| Home copies † | 0.00 | 0.52 to 0.56 | 0.49 to 0.53 | 3.4, 2.9, 2.9 | 9.7, 8.9, 7.7 | 1.09, 0.86, 0.56 |
| And pooled caches † | 0.00 | 0.44 to 0.53 | 0.27 to 0.28 | 3.0, 2.5, 2.5 | 8.2, 7.3, 7.1 | 0.60, 0.56, 0.41 |
| And gathering | 0.00 | 0.35 to 0.36 | 0.20 to 0.23 | 2.5, 2.3, 1.9 | 6.9, 6.9, 6.7 | 0.31, 0.31, 0.31 |
| **And the bound, with nothing ahead of the Referral** | 0.00 | 0.12 to 0.13 | 0.18 to 0.19 | 1.9, 1.8, 2.1 | 7.0, 6.8, 7.1 | 0.28, 0.25, 0.31 |

Bytes to edges include live records. So relays sent 1.7 bytes for each byte of history, and now 0.3. The bound showed no gain of its own here: with six edges a region, the busiest sent about twice the mean of all regions either way.

On nine relays and 27 edges of four cores, with other changes too, a relay sent its peers 0.2 MB/s of history on the worst morning, and 10 to 18 with a region down. An edge sent 27 MB/s of it, while what it received rose by 6.

## What is left

- **Gathering helps only those who return within 20 s of each other.** A straggler's backlog still crosses from its relay to its edge once. Only a store on the edge would end that.
- **While a region is down,** its devices read shards that the other regions keep once. Those bytes cross as before.
- **A short backlog is still the relay's to send,** as it is over before its device could move. That was half of the history in `stragglers.toml`.
- The one run on forty relays collapsed ([XP31](../bugs/xp31-late-relays-kept-their-devices-beside-idle-edges.md)), so the worst morning has no figure at full size.

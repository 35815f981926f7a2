# The peak at 0.2.0

These runs took the peak's excess p99 over WebSocket from 9 s to 1.06 s, with every promise held, and over QUIC from 0.94 s to 0.71 s. The peak with 19 relays lost still fails.

## Questions for a hundred machines

Each was written before its run. One machine has no link that queues as these do, and nine relays [did not show the fault](following-the-bottleneck.md#f-a-full-way-in-which-no-signal-saw).

1. Over WebSocket, are the missing seconds in a queue between relays and devices, and what target for that queue gives the least p99?
2. Does `peak-short.toml` keep every promise over each transport, at its full length, and with what waits?
3. Does `peak-loss.toml` keep them, now that full relays give turns?

The method is that of [the last runs](following-the-bottleneck.md#method). Each had forty eight-core VMs for relays, and each is one run.

## A: the target for the queue to devices

This was 150 s of `peak-short.toml` over WebSocket, at `d93322ee` with a switch that changed the write limit every 30 s. It had 62 load VMs and no drain. Over all of it, excess p99 was 1.48 s, removals took 2.29 s and catching up 1.93 s.

| Target | Writes a second | The kernel's round trip to devices, p50 and p99 | Wait p50 | Wait p99 between overflows |
|---|---|---|---|---|
| 100 ms | 26,000 | 24, 142 ms | 510 ms | 1.3 s |
| 30 ms | 26,000 | 27, 102 ms | 500 ms | 1.0 to 1.2 s |
| 12 ms | 23,000 | 19, 78 ms | 520 ms | 1.2 to 1.3 s |
| 30 ms, and at most 20,000 | 18,000 | 16, 53 ms | 600 ms | 1.0 to 1.4 s |
| None | 25,000 | 30, 169 ms | 590 ms | 1.2 to 1.6 s |

Later rows also served more history. With no target, p99 was already far below the 9 s of the last run, so counting retransmissions had been the cure. That supports our inference of a full way in, but no run has measured that queue at its worst.
We chose 30 ms. The rest of the p99 was [limits that collapsed after a pause](../decisions/the-write-limit.md#asking-the-devices).

## B: the whole workload over WebSocket

At `e356303e`, with 68 load VMs, excess p99 was 1.61 s, removals took 2.44 s and catching up 2.23 s. These VMs were slower: relays made 22,000 writes a second, and two fell behind the log so often that they kept hardly any devices.
One load VM lost three cores to its host, and its phones were 1.1 s late to read at p99.

**P12 was broken.** One relay [thrashed its page cache](../bugs/n650-a-crowd-thrashed-the-page-cache.md) in the drain. After 45 s of overtime, 1.9 million deliveries were still owed, and two of 18 million sends had no answer.

## C: the peak's faults

This was `peak-loss.toml` over QUIC at `fb79ad5d`, with 57 load VMs and `--shift 350`. As before, relays were cut off and killed, and their disks kept unsynced writes.

| | Goal | [Before](following-the-bottleneck.md#the-peaks-faults) | Now |
|---|---|---|---|
| Wait p50 and p99 before the faults, with 360,000 online | | | 250 ms, and 390 to 480 ms |
| The stall when a region loses power | 5 s | 20 s | **10.7 s** |
| The region has its votes back | 60 s | 40 s | 45 s |
| Wait p99 is under a second again | 30 s | 40 s | **40 s** |
| With 21 relays left: the log, of its rate | | All, after 12 s | **About half,** for the 20 s that were left |
| Wait p50 and p99 then | | 2 to 4 s, and 14 to 22 s | 6 s, and 21 to 29 s |
| Dials dismissed a second in the drain | | 12,000 to 16,000 | 900 |
| Sends never answered, of 22.5 million | 0 | 189 | **77** |
| Deliveries still owed | 0 | 842 million after 300 s | **523 million** after 400 s |

**P2 and P12 were broken again** ([N436](../bugs/n436-full-relays-shut-out-senders.md)), so the run cannot exclude a loss. The survivors served 2.4 million records of history a second, and would have needed another five minutes. Three things held them back.

- **Dead peers wore a limit down.** The seven relays of one region resent their SYNs to the nineteen once a second. That counted as an excess of retransmissions, and took their limits to the floor while their links were half idle.
  The margin now allows for that, but only a unit test has tried it.
- **Keepers had gone.** Half a minute after the loss, half of all fetches needed fragments. A run whose own row is lost takes sixteen rows to decode, so for 80 s relays received four times what they delivered.
- **QUIC pays for each packet,** and history is about four records to a packet. Slow relays, with limits near 20,000, kept 3,000 to 5,000 sessions waiting for their turns. Placement weighs only live records' delay, so it did not move those.

## D and E: both transports again

Both were at `8fc2b153`, one after the other on the same VMs, with 62 for load. E's drain was cut to 8 s to save machines, so the checker reported P12, and it has no verdict on loss.

| | B: WebSocket | D: WebSocket | E: QUIC |
|---|---|---|---|
| Excess p50 | 469 ms | 373 ms | 230 ms |
| Excess p99 | 1.61 s | 1.06 s | 709 ms |
| By size class | 1.59, 1.61, 1.64 s | 1.04, 1.06, 1.09 s | 700, 713, 713 ms |
| Removals p99 | 2.44 s | 1.53 s | 1.35 s |
| Catch-up p99, and the longest | 2.23 s, 106 s | 1.71 s, 86 s | 1.43 s, 12 s |
| The longest that any relay held records | 4.0 s | 1.5 s | 1.7 s |
| Cores that the mean relay lost to its host | 0.35 | 0.22 | 0.15 |
| Phones late to read at p99, on the worst load VM | 1.12 s | 0.57 s | 0.82 s |
| Verdict | P12 broken | **Every promise held** | None |

D has the short reads, the floor for proven links, and no haste near the devices' queue, and it had faster VMs. No run separates those. No limit collapsed in it, and its history was all served after 180 s.
One delivery in D waited 216 s. A sender that goes offline with a message unsent would explain that, but we did not trace it.

**What binds now** is each VM's one network thread. Over WebSocket it allows 27,000 writes a second, so a record waits 230 ms on average for its turn. A VM that pauses falls to the floor of 10,000 for a few seconds, and holds records for a second. Two or three are doing so at any time, and that is the p99.
To go further needs fewer packets or more relays' links for the same log, such as gateways that take no part in it. We have built neither.

## On one quiet machine

`a4df72f` and `87d40605` ran alternately, three times each. Every promise held.

| | `a4df72f` | WebSocket | QUIC |
|---|---|---|---|
| harbor-day, 30 s: excess p99, ms | 23.9, 15.6, 15.9 | 15.4, 16.5, 16.3 | 16.0, 16.2, 17.6 |
| Its relay CPU-seconds | 148, 129, 131 | 157, 152, 164 | 180, 178, 189 |
| Its phones' CPU-seconds | 242, 210, 215 | 255, 248, 265 | 298, 296, 311 |
| peak-slice: excess p99, ms | 119, 114, 122 | 59, 133, 42 | 132, 101, 108 |
| Its relay CPU-seconds | 201, 195, 206 | 173, 161, 173 | 206, 203, 201 |

[The 4% that prefetching and a futex saved](../decisions/where-a-deliverys-cpu-goes.md) on a shared machine does not show on harbor-day here. peak-slice is 2% lower than in the last comparison.

A second comparison, of `dabe268` and `20b1a5ed`, had a busy host. It withheld 950, 490 and 170 CPU-seconds from the first version's runs, and 2,680, 480 and 310 from the longer ones of the second.

| Over WebSocket | `dabe268` | `20b1a5ed` |
|---|---|---|
| harbor-day, 30 s: excess p99, ms | 144, 58, 28 | 110, 31, 28 |
| Its relay CPU-seconds | 205, 214, 197 | 167, 177, 166 |
| Its phones' CPU-seconds | 211, 231, 234 | 282, 293, 279 |
| `peak.toml` at a hundredth on nine relays, 30 s: relay CPU-seconds | | 115.8, 102.6, 102.8 |
| The same with push | | 118.9, 109.1, 110.0 |

In one profile, the thread that sends pushes took 1% of the relays' CPU, and the sequencer's code for them under half of that. The rest of their cost is not traced.
One of three runs of `hawser-load follower` stopped in its set-up, having counted 30,001 subscriptions for 30,000. We have not found why. `stampede.toml` did not run, as that machine had no nftables.

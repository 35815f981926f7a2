# The worst morning is played by crews, who share a night

## The problem

A real night is 4.3 billion messages and 1.3 TB. No test can write that, and only the groups that somebody returns to matter. `morning.toml` has five such groups, which fit in any cache, and each of its devices is behind in only one.

## The design

[`[night]`](../../workloads/FORMAT.md#night-a-crowd-that-returns-far-behind) divides the returning devices into crews. Each crew has four groups, which three of its members fill in set-up with 50,000 real messages and 50 commits.
The whole workload has 150 crews: 7.5 million messages, about 2.3 GB, and 256 rounds. Two devices of a crew return each second, to any of 13 relays, so a relay sees each crew once in 6 s. Over 600 MB pass through its caches in that time.

By arithmetic, a relay's disk then holds about 0.8 GB as a keeper and 0.5 GB of fragments, besides up to 5 GB of log while a region is down.

| Option | Why not |
|---|---|
| A named group for each past | The report has a row for each, and members drawn at random would not share their groups |
| Noise written by `hawser-load catch-up` | Phones cannot decrypt it, so nothing would be checked |
| A long warm-up | A night takes a night |

## What it leaves out

- Three senders write each night, so a phone keeps fewer ratchets than in a real group.
- A crew is in one region.
- In parts, a group's night lies in about four segments, and a real one in about 190. The run on one machine has that number.
- The phones have no store.

## What history may cost at one relay

By arithmetic, each of forty relays must send 375,000 records a second, or 580,000 with the largest region down. At about 270 bytes each, that is 0.8 and 1.25 Gbit/s.
Encrypting, copying and sending so many bytes in full packets should take about 0.5 µs a record, or a third of a core. `hawser-load catch-up` measured about 3 µs. So a relay needs under two cores, and its link binds first.

One profile of a small morning, on an overloaded machine, had 58% of the relay's time in its gateways and 16% in history's threads. No function of ours had over 3%. The largest was `Delivery::new`, which parses each record twice for each reader. Nothing was changed for it.
That run failed: its phones were starved, and acted up to 38 s late, so 14 planned sends were never made.

A first try at one relay's share, at `a7310dc6`, is void too. The machine's load was 300, and the run had about five cores. Phones' threads waited 7 to 30 times as long as they ran, and no backlog queued at a relay for long. It was ended before its verdict.

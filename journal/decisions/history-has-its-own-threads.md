# Sealed history has its own threads and connections

## The problem

Every page of history passed through the thread that applies the logs, at the reader's node and again at the keeper's. That thread walked the index,
asked for each run, decrypted the answer, copied it four times and checked it. At the peak it was 77% busy with live traffic alone, and catching up needs
145,000 records a second more. In the morning it needs a million.

## The benchmark

`hawser-load catch-up` writes a history into one shard of nine real relays, empties the page cache, and reads it all back through one relay's gateways, checking every byte.
Three relays would not do, as each holds every segment whole.

Eight hours of a real shard are 870 segments of 15 MB, which with fragments and copies is 46 GB. To fit 9 GB we kept what decides the cost of a read,
and cut the groups from 1,500 to 170, so that segments are 2.2 MB. There are about 715 of them, with 30 records a run, under two levels of index. What the scaling changes:

- A region has 3 nodes and not 13. A third of the runs are on the reader's own disk, and a dead keeper takes a third of the history with it, not a thirteenth.
- A segment needs 3 fragments and not 16, so decoding is cheaper.
- There are 170 readers, and they never wait to decrypt. A real morning has thousands of slow ones.
- The nine relays share one virtual disk, whose host may cache it. The link is loopback, and a million records a second is 3 Gbit/s to devices and as much between peers.

## The design

- The node checks access, and takes the unsealed records that may fit the page. If those are all of it, it answers. Otherwise it hands a *prepared read* to the history thread, which answers the gateway itself.
- A prepared read gives nothing that was applied after it was prepared. So the access check still holds when the page comes, and is not repeated on the node's thread.
- The archive *publishes* a shard's catalogue, index and segments in memory whenever they change. They are immutable or copied on write, so that costs pointers.
  The reader is the archive's own fetching code over those copies, so keepers, fragments and decoding all work as before.
- Readers talk to each other on a third connection, the *direct lane*. The cluster's driver dials and authenticates it, and hands it to a thread of its own.
  A round's requests to one keeper leave in one write. While the node's way out is crowded the lane is paced, as the bulk lane is, but at 64 MiB/s, since the peak needs 50.
- A gateway asks for reading ahead by the device's credit, up to 2 MiB. Each reader's window is an eighth of the room that is free, so many readers share it evenly.
- A gateway has up to 32 MiB of reads in flight, where it had 64 reads. Those that end a backlog have their own queue. So do ranged reads' fetches, which are for commits and the newest messages.

## Measured

These are all the full runs, on a shared 32-core machine, at a higher priority than its other work. **The old build ran only once, and the builds did not alternate.**
Each reading is 4.1 million records, beside 5,000 live messages a second. Live p99 was 76 to 80 ms with no readers.

| Build | Machine's load | Records a second: cold | Region restarted | A keeper dead | Node thread, cold | Live p99, in the three |
|---|---|---|---|---|---|---|
| `949ed16` | 40 | 1,092,000 | 331,000 | 347,000 | 3.8 s | 111, 177, 129 ms |
| With [keepers](a-region-keeps-the-night.md) and history threads | 32 | 1,166,000 | 1,223,000 | 726,000 | 1.0 s | 79, 90, 83 ms |
| And runs touched before parsing | 121 | 1,638,000 | 1,272,000 | 743,000 | 0.6 s | 85, 101, 87 ms |
| And pages of whole runs, with consensus on its own thread | 187 | 1,249,000 | 962,000 | 776,000 | 0.5 s | 87, 91, 85 ms |

The old build's first reading is from keepers, as this history fits their old budget. Its second is what a real morning would have had.
The history thread is 70 to 85% busy at these rates, at 14 to 24 µs a run, so it is the next limit. With a keeper dead, a third of the runs cross regions
until another node has taken them over, which the benchmark does not wait for. Reading ahead was not measured by itself, but for the test below.

### Short absences

In one run of `workloads/short-absences.toml`, 400 devices a second caught up in 0.21 s at the median and 0.61 s at p99, with phones 6 ms late. Keepers answered all but 35 of 26,325 fetches.
That is 26,000 records a second on each relay. The peak's 145,000 was not tried with this shape.

### The morning

`workloads/morning.toml` has real phones. Its one full run was on a saturated machine, with phones a minute late, and says nothing. A copy was run once with the returns in 20 s instead of 60, the past
not aged, and segments of 256 KiB. Phones were 70 ms late to read.

| | p50 | p99 | Goal for p99 |
|---|---|---|---|
| Newest message | 0.26 s | 2.0 s | 2 s |
| Whole backlog | 0.59 s | 2.7 s | |
| Others' excess | 4 ms | **842 ms** | 100 ms |
| Removals | 0.16 s | **1.08 s** | 1 s |

The relay that lost power was a leader, and sends stalled for 1.6 s of the run's 26. We take that for the cause of both misses, but made no run without the fault.

## What failed, and wrong guesses

- **We expected the node's thread to cap the rate.** With all history on keepers, the old code already passed a million records a second, by giving that thread to it. So this change buys time for the log more than it does speed.
- **The first profile's top was not copying, but reading varints:** 23% of the history thread. A run that was read ahead is cold, and each record's header gives the place of the next, so
  every record waited for memory. Touching each cache line first took the thread from 2.9 and 3.0 s of CPU to 1.9 and 2.5 s. The next run had 2.4 and 3.1 s on a busier machine, so the gain is uncertain.
- **Reading ahead did nothing for a slow reader among fast ones.** Its page ended within a run, and the rest of that run and its index page went back to the common cache, which was flushed before its next page.
  In the test, 13 pages waited. Pages now end with a whole run, and index pages are held too. One page waits.
- **A relay whose monotonic clock had gone back was late to exit.** The history thread looked for the stop after a timeout, which the channel turns into a deadline. It is now woken.

| Not built | Why |
|---|---|
| Keeping files open | Opening and closing were under a tenth of the disk threads' samples, and switching threads over a quarter. A real keeper has 8,000 files, and devices need the descriptors. |
| Removing the last copies | `memmove` was 7% of the history thread and 2% of the disk threads. The gateway's copy is what bounds a slow reader's memory. |
| A message that lists a keeper's extents | Decoding messages was 1% of the history thread, and they already share a write. |
| Gateways asking the history thread directly | It cannot tell whether the tail has more. The node's part is a lookup for each 128 KiB. |

The sequencer's own reads, of Welcomes, trees and key packages, stay on the node's thread. So do files, repairs and refills.

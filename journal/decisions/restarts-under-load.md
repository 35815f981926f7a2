# A restart reads each entry alone, on all cores, and replays a bounded log

## The problem

Among 40 machines at 150,000 sends a second, 13 lost power for 10 s. They should have had their votes back 60 s after the cut, and took from 60 s to over 100 s.
Each had about 5 GB of log and 42 snapshots of 55 MB. Threads' CPU time on three of them showed:

| Step | Time | What was busy |
|---|---|---|
| Opening the log | 11 to 20 s | The main thread |
| Decoding snapshots | 3 to 5 s | The three storing threads |
| Replaying | 45 s to over 70 s | `cluster-reads`, at 100% for 60 to 190 MB/s, while 46 MB/s arrived |

**N540: reads were amplified.** One write holds the entries of many shards, under one checksum. For any of them, `raft-engine` reads, checks and copies the whole write, and it caches only the last.
We read shard by shard, so a write was read once for each shard in it: on opening, and again to replay. A follower that catches up makes the largest writes.

**N541: nothing bounded the replay.** A log grew to [four times its snapshot](messages-are-applied-in-runs.md), or 9 GB in all. On those machines one thread applies about 220 MB/s.

## What we chose

- [An index in memory](../../crates/cluster/src/driver/engine/entry_index.rs) has each entry's place and checksum. Opening builds it in one pass over the files, on all cores. What it cannot serve is left to the engine. No stored format changes.
- Snapshots are loaded, and logs scanned, on all cores. Snapshots are decoded on all workers.
- A shard's log expands only to its share of 4 GiB, or to its snapshot's size if that is more.

## Figures

`hawser-load follower` wrote 873 MB of log after its snapshots: 2.9 million records, in 42 shards and 6,000 groups. A relay was then started alone from it, on eight cores of a shared machine, with the files in memory.
The versions took turns. The first three figures are from a follower's log, and the last from a leader's. Both versions applied the same number of records.

| Seconds | Before | With the index |
|---|---|---|
| Until it has started | 7.12, 5.86, 4.84, 6.82 | 1.06, 1.01, 1.11, 1.01 |
| CPU until then | 7.29, 5.98, 4.95, 6.97 | 1.71, 1.71, 1.73, 1.79 |
| Replaying | 4.45, 6.98, 5.22, 8.49 | 1.61, 2.20, 2.73, 1.91 |
| CPU of `cluster-reads` | 4.46, 6.63, 5.20, 8.42 | 0.86, 0.80, 1.12, 1.14 |

The node's thread is now the limit: its CPU time equals the replay's length.

| Change | By itself |
|---|---|
| Scanning on all cores | The main thread's CPU until it has started fell from 0.68, 0.87 and 1.03 s to under 0.1 s each time, with about the same total. The machine was too busy to time it |
| Loading and decoding snapshots on all cores | Not measured, as this log's snapshots are tiny. Decoding took about 13 s of CPU at the peak, so eight threads should save 2.5 s |
| The bound | Computed, not run: at the peak a shard's interval falls from 220 MB to 102. The longest replay falls from about 55 s to about 30 |

## What it costs

- The index takes 24 bytes an entry, and one more encoding and checksum of each on the log's thread. It uses the engine's `internals`, so that crate is pinned.
- Snapshots are twice as frequent at the peak. At about 0.35 s of CPU each, that is another tenth of a core, and about 15 MB/s more to the disk. Its effect on delivery times has not been measured.

## What lost, and what we got wrong

- We suspected sealing, the archive's backlog and the fetch. The threads' CPU time pointed to the reads at once.
- **Four reading threads** (`ccabbce6`) spent more cores on the same waste. It was reverted without being timed, as one thread now outruns the node's.
- **A record for each shard** was not built. A write would no longer be atomic, and a power cut could tear a record before the last, which counts as damage.
- We feared that the index would hide damage to a purge's copy of an entry by serving the original, and added a guard and a test. The test failed even with the guard: on opening, the engine too goes back to an original that is still there. We removed both.
- **Voting before applying** was not built. Raft would allow it, but a vote also says that the node holds its share of history, and only the applied log says what that share is.

## What is left

Applying is on one thread, and creating groups is several times slower to replay than messages are. Applying shards in parallel (`695e1d7d`) is the next step, if one is needed.

# A stream's runs are indexed by a tree stored in the archive itself

**Problem.** Thirty days is 68,000 segments a shard. A returning device must not look in each, and memory
must not grow with retained bytes.

| Option (only the last was built) | Why not |
|---|---|
| A directory in each segment | One read for each segment of the month |
| Every run's place in memory | Some 3.7 billion runs at Harborline's size |
| Each run points to earlier ones | One round trip after another: hours for a busy group |
| Merging old segments by group | Really few reads, but rewrites and resends all history at each level |
| **An append-only tree for each stream, with only its right edge in memory** | |

Sixteen pointers fill a page, which goes into the segment being built. A page is never older than the runs
under it, so expiry needs no more than dropping segments. The edges of all streams are one immutable table
that the build job replaces, so a snapshot captures it with one pointer.

Measured with `cargo bench -p hawser-archive -- growth month`, once, on a busy machine with a warm page cache.
One node stands for any, since each has the same index and one file a segment. 1,500 groups a shard.

| Retained | Segments | Index in memory | Process | Snapshots | Restore | With the disk's audit |
|---|---|---|---|---|---|---|
| 2.1 GB, 40 shards | 160 | 7.0 MB | 516 MB | 4.6 MB | 7 ms | 8 ms |
| 6.2 GB | 440 | 19.9 MB | 882 MB | 10.8 MB | 16 ms | 17 ms |
| 20.4 GB | 1,400 | 10.1 MB | 835 MB | 6.0 MB | 9 ms | 21 ms |
| One shard, a month's segments, empty records | 68,000 | 3.5 MB | 17 MB | 2.2 MB | 14 ms | 272 ms |
| **39 TB, extrapolated** as 40 of those | 2.7 M | 140 MB | | 86 MB | 0.6 s | 11 s |

The index rises and falls as edges fill and fold; we had expected a smooth line. The process figure includes
265 MB of cache and the simulated log. A cold audit of 2.7 million files will be far slower than 11 s, but
it runs in the background. Streams for each device are not in these figures: about 45 bytes each, for good.

| A group that spoke, in 29 days | Reads that waited | Fetches, of 68,000 segments |
|---|---|---|
| 4 times | 1 | 4 |
| 34 | 1 | 36 |
| 340 | 3 | 362 |
| 3,400 | 27 | 3,625 |

So the cost is one small fetch for each segment *in which the group spoke*, about 128 side by side. If "a few
reads" must mean a few disk reads for hundreds of scattered messages, this misses it. The way there is to
gather a quiet stream's small runs into a later segment.

## When fetches have to queue

Simulator seed 818300700 did not drain in 90 s. We had blamed reads that walk one segment after another, and meant to prefetch. A log of
each fetch showed that the walks did ask for up to 68 runs at once, and that the time went elsewhere:

| Cause | Change | The seed's drain, with that alone |
|---|---|---|
| | None | 100 s |
| Each fetch counted as 16 KiB, to bound their number. With room for 4 KiB they went singly, at 125 ms each. | Bytes and number have a limit each. The defaults behave as before. | 19.5 s |
| To replay a few commits, a read fetched every later one too, up to 128 runs. | A read says where it may stop. | 66 s |
| A Welcome's one fetch waited 8 s behind other readers' hundred. | Reads of up to 8 fetches have a queue of their own, and the two take turns. | 89 s |
| | All three | 11 s |

These are virtual seconds, on `c43c1a5` with the changes switched on as the faults end, so that each run drains the same history. The
last two apply at any size. With the first two in place the third gained nothing here (11.25 s against 11.0); it is for a node whose 4,096 fetches are all
in use. A reader whose seat has ended still has a whole page fetched, as pages are shared.

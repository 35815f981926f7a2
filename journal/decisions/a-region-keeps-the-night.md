# Each region keeps the last 16 hours, across restarts

## The problem

Three fifths of deliveries are catching up, and most of that is a night's backlog. A [keeper](keepers-are-plain-files.md) had 2 GiB, which is eight
minutes of the peak, and lost it at each start. So nearly all catching up came from fragments, two thirds of which are in other regions. A page
waits for the slowest of a dozen runs, so every page took a wide-area round trip. On 40 machines a relay served 140,000 records a second.

## The rules

- A keeper holds a segment until it is `keeper_hours` older than the latest one. That goes by the log's time, so a wrong clock evicts nothing.
- The files outlast a restart. A file's name has its segment's length and checksum, the name seeds each block's checksum, and the reader checks
  each run against the index. So a file from another history is never asked for, and a damaged one reads as missing. It is then removed and refilled.
- Rendezvous hashing ranks the region's nodes for each segment. The first that is up keeps it, and readers ask the first two. The second covers
  a node that has just returned or joined, which then refills from within the region.
- A node stands in for a dead one after `presume_lost_s`, newest segment first, at half the rate of repairs. It begins only once it holds its own fragments.
  By arithmetic, twelve nodes at 16 MiB/s replace Harborline's 126 GB in ten minutes.
- The cache counts as free space, and shrinks by just as much as keeps the reserve and two margins free.

## Measured

`hawser-load catch-up`, on a shared 32-core machine with a load of 30 to 40.
Its 1.5 GB fits the old budget, so the old build shows both cases: all in the region before a restart, and all from fragments after one.

| `949ed16`, one run | Records a second | Node thread |
|---|---|---|
| From fragments | 331,000 | 78% busy |
| From keepers | 1,092,000 | 85% busy |

So this change alone reaches the target's rate. We had guessed that the node's thread would stop it at a third of that. It leaves that thread no time for the log, though.

## Options that were not built

| Option | Why not |
|---|---|
| Fill all free disk, with no age | A dead keeper's terabyte would be refilled across the ocean, for history that few read |
| Stand in as soon as a keeper is down | Every restart would cost wide-area traffic, just when the cluster is short of a node |
| Two copies in each region | Twice the writes, to save some ten minutes of slower reads after a death |
| Sync the copies, or scrub them | A read finds damage anyway, and pays one trip to the fragments for it |

## Mistakes on the way

All three come from a cache that is now large, and were found by reading.

- Leaders plan redundancy by the free space that nodes report. With 126 GB of cache left out of that, a cache would have made history less safe. Reports now carry the cache's size.
- The budget was free space plus the cache. An evicted file left the second at once, and joined the first only when a worker had removed it. Each measurement in between
  would have evicted as much again. Files now count until they are gone.
- At a start, the disk may be measured before its files are listed. A cache that had filled its room would have found a budget of nothing, and emptied itself.

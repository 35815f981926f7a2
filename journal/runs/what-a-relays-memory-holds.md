# Huge pages stay on: a relay's memory is mostly data

**Problem.** Relays reach 750 to 900 MB in `harbor-day.toml`, and over nine tenths of a relay's memory was in huge
pages, so we blamed the allocator. One 45 s run each, with the largest of nine relays:

| | Peak | Relays' CPU |
|---|---|---|
| As shipped | 771 MB | 199 s |
| `MIMALLOC_ALLOW_THP=0` | 676 MB | 205 s |
| That and `MIMALLOC_PURGE_DELAY=0`, on a later build | 657 MB | not comparable |

So the allocator is about 15%, and turning huge pages off is left to an operator who is short of memory. In the last run a
relay ended at 588 MB: 127 of recent segments, 78 not yet archived, 58 of pages for returning devices and 3 of
index, all of which have configured limits. The other 320 MB we have not broken down. It includes 50,000 devices,
their seats, the trees in use and the connections, so it should follow the population and not the traffic: a test passes 400 MB
through a relay with small caches, which peaks at 110 MiB.

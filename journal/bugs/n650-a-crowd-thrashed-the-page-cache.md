# A crowd that was catching up thrashed the page cache

Bug: N650

Found by: the drain of `peak-short.toml` on forty VMs.

**How it showed.** In [that run](../runs/the-peak-at-0-2-0.md), 39 relays had served all their history after 140 s. The slowest still had 3,500 devices behind after 285 s, so P12 was broken.
It fetched 175 MB/s from its neighbours and delivered 26,000 records a second, which is twenty bytes read for each one delivered. It had begun at 160,000 records for 47 MB/s.

**The cause.** A session read up to four pages of 128 KiB, and took 48 KiB at each turn. The rest waited in the gateway's cache of 64 MiB. Once about 500 sessions on a gateway were catching up, pages were evicted before their next turn, and read again.
That filled the link, which made the turns slower and the crowd larger. 0.1.0 had the same cache.

**A wrong guess.** We first took long waits in an earlier run for devices that were looping among full relays. They were planned absences.

| Option | |
|---|---|
| Pin a page until its session has taken it, and make other reads wait | A few slow readers would hold up everybody. Not built |
| Let a session take whole pages | On a weak link, live messages would wait behind them. Not built |
| A session that has lost a page makes its next 128 reads short, one at a time, with nothing read ahead | Built. It needs no view of the crowd, and costs nothing while the cache suffices |

**Test.** `a_crowd_that_overflows_the_page_cache_does_not_multiply_the_reads` read 10.5 records for each one delivered, and now reads under 1.2.

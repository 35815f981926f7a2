# A relay's memory grew after day 30

Bug: N631

Found by: `load.sh steady-month`, seed 877840753, at `ed4a292a`.

Open: In accelerated runs, the allocator keeps more of a relay's memory when devices return after day 30, and p99 can end higher than it began. A profile found no leak and nothing is lost, but that can fail `make month`.

The latest figures here are of [unreleased code](../decisions/the-unreleased-work.md).

That run failed its check, as the largest node went from 192 to 197 MB on days 32 and 33. A copy that lasted 65 days, with the same seed and kinds of fault, was level on those days, and failed by the later rise.
Nearly all of that came in steps of 2 MiB, so it may be the allocator's high-water mark. That is a guess, and a slow leak is not ruled out. `make month`, and another seed of this workload, levelled off at `414cbc7`.

The longer run also failed on p99, which rose from 455 to 582 ms, and in it one removal took 57 s and one addition 72 s. None of that was traced. The phones were only 3 ms late at p99, so starvation does not explain those waits. Neither run lost anything.

**At `8c198bde`,** `make month` failed on both counts, and lost nothing. Memory went from 512 to 529 MB on days 31 to 35, which is when the devices that were away for 29 days return. The typical p99 of each five days was 508, 754, 877, 877, 496, 664 and 877 ms, with p50 level.
That shows no trend, but the last is over the limit of 1.25 times the first. One of its fourteen restarts of a region stalled sends for 17 s, where the others took 2 to 6. That was not traced.

## The memory is the allocator's

We played `month.toml` three times, with each relay of the region that never restarts set up differently. One had [a sampling heap profiler](../tried/heap-sampler.patch). Sizes are in MB, and each row is one relay in one run.

| | Day 2 | 5 | 7 | 10 | 20 | 28 | 30 | 33 | 35 |
|---|---|---|---|---|---|---|---|---|---|
| **Live heap** | 59 | 66 | 69 | 73 | 71 | 75 | 77 | 76 | 78 |
| That relay's resident size | 357 | 396 | 484 | 518 | 558 | 557 | 560 | 564 | 568 |
| Another, without the profiler | 327 | 378 | 450 | 481 | 527 | 534 | 535 | 549 | 558 |
| No huge pages | 210 | 265 | 303 | 342 | 406 | 405 | 418 | 429 | 432 |
| **Workers give back empty pages, once a second** | 263 | 286 | 322 | 334 | 367 | 394 | 397 | 400 | 395 |
| That, and huge pages may be split | 263 | 275 | 314 | 318 | 332 | 344 | 346 | 379 | 365 |
| Workers give them back after every job | 272 | 278 | 308 | 322 | 333 | 338 | 339 | 374 | 360 |

So nothing leaks. No place in the code held over 9 MB on day 35, and six sevenths of the process was not in use. We had suspected the cache of trees, whose 15 minutes are not accelerated, and slices that pin the log's buffers. Both are small.

mimalloc keeps pages of each size for each thread, of 64 or 512 KiB, and looks for empty ones after 10,000 of that thread's slower allocations. A relay had 67 threads here, 44 of them in pools, and those allocate seldom.
So the resident size rises whenever a pool meets new sizes. The large step is on day 6, when old history is first read, and the last is on days 30 to 34, when month-long backlogs first are.

**The change.** A pool's thread [gives back its empty pages](../../crates/relay/src/runtime/allocator.rs) between jobs, at most once a second. That takes off about 30%, and the size now also falls after a burst.
Its cost in CPU was not measured. The last two rows gain about 30 MB more, which is as much as two unchanged relays differ. Turning huge pages off [costs CPU](../runs/what-a-relays-memory-holds.md), and did not end the growth.

**It is not a whole fix.** The month-long backlogs still add up to 35 MB, and only part of that is given back within the run. That can still fail the check, which is unchanged.

## The p99 was not judged

The machine had a load of 120 to 460, and the phones were 1.4 to 3.4 s late at p99. Sends stalled for minutes, and p99 was lower at the end than at the start. So `make month` has no verdict with the change.

**A false alarm.** The two runs that were checked reported that device 1642 had lost messages. The plan brings it back after 29 days, and sends it away again six accelerated hours later, which is 5 s. Starved, it did not finish in those.
In the first run it missed what was sent up to 89 s, and next connected after 700 s. That was over 30 days old, and no other device was ever so far behind. The checker takes any expiry in an accelerated run for a loss.

**At `3a89e705`** both workloads [failed again on a starved machine](../runs/the-long-checks.md), by their waits. Memory levelled off in both.

**Test.** None fails reliably. `SEED=877840753 audit/promises/load.sh BINARIES steady-month` repeats the plan, and `verdict.py` puts a rise of p99 down to this bug if it stays under a second.

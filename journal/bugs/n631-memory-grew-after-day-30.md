# A relay's memory grew after day 30

Bug: N631

Found by: `load.sh steady-month`, seed 877840753, at `ed4a292a`.

Open: In accelerated runs, a relay's memory can go on growing after day 30, and p99 can end higher than it began, for reasons that are not known; nothing is lost.

The latest figures here are of [unreleased code](../decisions/the-unreleased-work.md).

That run failed its check, as the largest node went from 192 to 197 MB on days 32 and 33. A copy that lasted 65 days, with the same seed and kinds of fault, was level on those days, and failed by the later rise.
Nearly all of that came in steps of 2 MiB, so it may be the allocator's high-water mark. That is a guess, and a slow leak is not ruled out. `make month`, and another seed of this workload, levelled off at `414cbc7`.

The longer run also failed on p99, which rose from 455 to 582 ms, and in it one removal took 57 s and one addition 72 s. None of that was traced. The phones were only 3 ms late at p99, so starvation does not explain those waits. Neither run lost anything.

**At `8c198bde`,** `make month` failed on both counts, and lost nothing. Memory went from 512 to 529 MB on days 31 to 35, which is when the devices that were away for 29 days return. The typical p99 of each five days was 508, 754, 877, 877, 496, 664 and 877 ms, with p50 level.
That shows no trend, but the last is over the limit of 1.25 times the first. One of its fourteen restarts of a region stalled sends for 17 s, where the others took 2 to 6. That was not traced.

**Test.** None fails reliably. `SEED=877840753 audit/promises/load.sh BINARIES steady-month` repeats the plan, and `verdict.py` puts a rise of p99 down to this bug if it stays under a second.

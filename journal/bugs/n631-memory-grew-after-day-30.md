# A relay's memory grew after day 30

Bug: N631

Found by: `load.sh steady-month`, seed 877840753, at `ed4a292a`.

Open: A relay's memory can go on growing after day 30: in an accelerated run it rose from 190 to 205 MB between days 35 and 53, and then stayed level until day 65; the cause is not known.

That run failed its check, as the largest node went from 192 to 197 MB on days 32 and 33. A copy that lasted 65 days, with the same seed and kinds of fault, was level on those days, and failed by the later rise.
Nearly all of that came in steps of 2 MiB, so it may be the allocator's high-water mark. That is a guess, and a slow leak is not ruled out. `make month`, and another seed of this workload, levelled off at `414cbc7`.

The longer run also failed on p99, which rose from 455 to 582 ms, and in it one removal took 57 s and one addition 72 s. None of that was traced. The phones were only 3 ms late at p99, so starvation does not explain those waits. Neither run lost anything.

**Test.** None fails reliably. `SEED=877840753 audit/promises/load.sh BINARIES steady-month` repeats the plan.

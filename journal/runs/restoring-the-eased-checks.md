# Restoring the eased checks

The review of `598afa08`'s records listed checks that had been eased, as KE1 to KE23. Those that belong to a bug are in that bug's entry. These are the rest.

| Id | The check now | What it showed |
|---|---|---|
| KE8, KE19 | `audit/forgeries.py` has a forgery for each term of the excuse for a hole in a sender's numbers, and for a removal with no epoch. | Each fails when its term is taken out of `check.py`. |
| KE12 | Both load models of the log time an entry from its proposal. | All bounds hold but one. With a node of forty paused, p99 is 41 ms against 10, as confirmations wait. That is an expected failure under K27, and the same bound from logging stays. |
| KE13 | The flood of Claims comes in twelve waves, and must use up the allowance. | The bound on errands is exact. The row's other cells were untrue of such a flood: it logs 2.03 MiB, not 1, and holds 14.0, not 13. They now say 3 and 15. The bounds of Create, LastKnown and one frame are still measurements. |
| KE15 | The control of gathering on thin links is bounded, and no entry may be a second late in the first 4 s. | The controls' p99 is 9 ms and 243 ms. |
| KE16 | `workloads/machines` has the first forms of three workloads, and `edges-long-faults.toml` that of the fourth. | Every workload is now parsed by a test. The three have not been run since. |
| KE18 | The seating oracle already ties a leave to a commit that struck her after the message was written. | |
| KE20 | Left, as the review advised. | |
| KE21 | The seeds on which thin links fall behind are counted and bounded. Others' waits are checked on all eight, which the expected failure used to cut short. | Four of eight fall behind. A region's return costs about 1.8 crossings on each seed that was looked at, against 1.6. |
| KE23 | A device that loses its refuge may dial twice. | It dials twice on 19 seeds of 20. An unreadable open group still holds the others for up to 4 s, which is three sweeps. |

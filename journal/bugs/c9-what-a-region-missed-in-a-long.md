# What a region missed in a long outage crosses to it several times

Bug: C9

Found by: the independent test of the core at `414cbc76`.

**How it showed.** What a region missed in an outage that outlasts the log crosses to it once for each of its relays, and then again.

**Cause.** Only nodes that lacked nothing helped to rebuild, and none of those was in the region. So each relay's fragments crossed, and then each keeper fetched its segments.

**Fix.** Nodes with no helper in their region [ask each segment's keeper](../../crates/archive/src/leader/repair.rs) there. It fetches the segment once, codes it for its neighbours, and keeps it.
On nine real relays, 152 MB crossed 1.1 times before the region was ready, and 1.8 times in all by 50 s later. It had been 2.8 and 3.5 times. What crosses after readiness was not traced.

**Cost.** A keeper that cannot help delays a repair by 10 s.

**Tests.** `a_region_that_has_missed_segments_rebuilds_its_own_fragments_from_one_copy`, and [`c9_missed_history_crosses_many_times.py`](../../audit/bugs/core/c9_missed_history_crosses_many_times.py).

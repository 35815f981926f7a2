# A relay caught up only from its neighbour

Bug: C2

Found by: the independent test of the core at `414cbc76`.

**How it showed.** A relay restarted while the other of its region read slowly, or not at all. It was not ready after 100 s, with three sound relays in reach.

**Cause.** Any neighbour was preferred to any distant peer, and only a slow link or a lag counted against it.

**Fix.** A node [times the reads](../../crates/cluster/src/read_times.rs) that its peers cause, and its heartbeats say when they are slow or hung. It is then the last to be asked.
Having the fetcher judge by its own progress was not built, as that would blame every source for its own thin link.

**Cost.** For ten seconds after a slow read, what a neighbour has missed may cross the wide area. `hawser admin status` still names only a disk whose writes are slow.

**Test.** `a_node_does_not_wait_for_a_neighbour_whose_reads_are_slow_or_hung`.

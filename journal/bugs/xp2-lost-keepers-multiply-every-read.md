# Lost keepers multiplied every read of history

Bug: XP2

Found by: the trace of `peak-loss.toml` on forty relays at `598afa08`.

**How it showed.** When 40 relays lost 19, each byte of history took 4.4 between relays, and 2.2 across the wide area. On links of 4 MB/s history then all but stopped, and hundreds of sends were never acknowledged.

**Cause.** A reader asked only its own region's keepers. For 47% of the segments that keeper was dead, and for 47% of those so was the plain row, so that 16 rows were fetched.

**Fix.** Every region's keeper is asked before any fragment. See [the decision](../decisions/lateness-shrinks-a-readers-demand.md).

**What that left.** A reply still waited 43 to 62 s in the script, on a machine with three to seven runnable threads to a core. [Delays of the processor were taken for a full link](../decisions/lateness-shrinks-a-readers-demand.md#a-busy-processor-is-not-a-full-link), and [the reply's read had no precedence at its holder](xp9-a-sends-small-read-waited-behind-open-backlogs.md). Both are fixed.

**Tests.** `other_regions_keepers_are_asked_before_any_fragment`, `a_lost_minority_makes_a_crowds_reads_little_dearer`, and [the script](../../audit/bugs/peak/xp2_lost_keepers_multiply_every_read.py).

# Lost keepers multiplied every read of history

Bug: XP2

Found by: the trace of `peak-loss.toml` on forty relays at `598afa08`.

Open: With 19 of 40 relays lost and a crowd reading, a reply has still waited 43 s.

**How it showed.** When 40 relays lost 19, each byte of history took 4.4 between relays, and 2.2 across the wide area. On links of 4 MB/s history then all but stopped, and hundreds of sends were never acknowledged.

**Cause.** A reader asked only its own region's keepers. For 47% of the segments that keeper was dead, and for 47% of those so was the plain row, so that 16 rows were fetched.

**Fix.** Every region's keeper is asked before any fragment. See [the decision](../decisions/lateness-shrinks-a-readers-demand.md).

**What is left.** In one run of the script, on debug programs and a loaded machine, a byte of history took 0.74 across the wide area and every send was acknowledged. But the slowest reply took 43 s, where 20 are allowed. Delays of the processor were taken for a full link. That has been corrected, and the script has not been run since.

**Tests.** `other_regions_keepers_are_asked_before_any_fragment`, `a_lost_minority_makes_a_crowds_reads_little_dearer`, and [the script](../../audit/bugs/peak/xp2_lost_keepers_multiply_every_read.py).

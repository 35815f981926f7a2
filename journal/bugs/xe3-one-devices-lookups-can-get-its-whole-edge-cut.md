# One device's Lookups can get its whole edge cut off

Bug: XE3

Found by: the independent test of edges at `598afa08`.

**How it showed.** One person asked for 32 names 500 times a second, within her rate. The relay cut her edge off 20 times in 20 s.

**Cause.** Each Found went in the live lane, whatever its size, and counted as the edge's lag. Nobody had a share of that link.

**Fix.** The [quota](../../crates/relay/src/answer_quota.rs) that links between relays had now covers an edge's link too, at 10 MB a second for each person. An answer over it is refused as a gateway refuses it, by the same code. Lookups go behind live records, with trees, ranges and files, which share that quota. Lists stay in order in the live lane, but are left out once that holds a quarter of what cuts an edge off.

**Measured.** While she asks, another sender on the edge waits 51 ms at the median and 189 ms at most, against 45 and 148 ms while nobody asks (one run of a debug build).

**Cost.** One person's devices on one edge fetch files at 10 MB a second between them, after a burst of as much. Each alone is allowed 4 MiB.

**Tests.** `one_person_gets_only_a_share_of_the_link_and_no_answers_get_an_edge_cut_off`, and [the first case](../../audit/bugs/edges/xe3_one_devices_lookups_get_its_edge_cut_off.py).

# One device's Lookups can get its whole edge cut off

Bug: XE3

Found by: the independent test of edges at `598afa08`. What follows is of that commit.

Open: One device's Lookups can get its whole edge cut off.

**Harm:** broken promise: one person delays everybody on an edge. **Takes:** a hostile party, which may be any enrolled device.

**Steps.** A person with 16 devices asks 500 times a second for her own name, 32 times in each Lookup. That is half of her allowed rate. No link is limited.

**Expected:** only she is refused or delayed, as on a relay. **Got:** the relay cuts the edge off, 20 times in 20 s. Each time, all its devices are challenged again. Three runs of three.
With 3,000 phones of `hawser-load` on the edge and a link of 1 Gbit/s, their p99 went from 59 ms to 1.13 s. The same requests to a relay left it at 58 ms (one run each).

**Promise:** ARCHITECTURE.md, Under stress: one person's flood delays only that person. Q175: at most 100 ms. journal/decisions/edges.md: one device must not be able to have an edge cut off (R45).

**Cause** (the relay logs that the edge reads too slowly; the rest was read): a Found can be 4 MiB, and goes in the live lane (`Served::notify`, crates/relay/src/edge/served.rs:459). The gateway refuses large answers to a person who has too many, but only after they have crossed. At 64 MiB, `check_lag` (served.rs:172) blames the edge.
The lane for trees and ranges has no shares either, so one person can probably fill that too. That was not run.

**Rule:** each person has a share of an edge's link for answers, as of a link between relays (`node/links/answers.rs`). Only records count towards cutting an edge off.

**Fix.** None has been tried.

**Test.** `audit/bugs/edges/xe3_one_devices_lookups_get_its_edge_cut_off.py`, expected to fail.

# An edge cuts off a crowd of newcomers to a large group

Bug: XE4

Found by: the independent test of edges at `598afa08`. What follows is of that commit.

Open: An edge cuts off a crowd of newcomers to a large group.

**Harm:** broken promise: honest devices are cut off. They finish on a relay. **Takes:** plain use.

**Steps.** 400 people on links of 2 Mbit/s are added to a group of 4,000 at once. About 240 are online, on one edge with one gateway.

**Expected:** nobody is cut off, as on a relay (0 in three controls). **Got:** the edge cut off 119, held 662 MB, and was sent 776 MiB for a tree of 2 MB.
With 600 added to 7,000 and two gateways, it cut off 390 with "too many records are unread", held 968 MB and was sent 2.7 GB. Entry took up to 50 s, against 43 s with no edge. Four runs of four, in three sizes.

**Promise:** Q179: honest use is refused nothing. R44: large trees work through an edge as through a relay. `one-edge.toml` has a goal of 500 MB.

**Cause** (the refusal and the bytes are confirmed; the rest was read): the feeder encodes each Entry whole (`Served::notify`), and the edge decodes each into its own memory (edge/wire.rs:210). `pins::review` counts a shared tree once by its address (`Outbox::large_pieces`, gateway/outbox.rs:107), so on an edge each counts in full against 256 MiB.

**Rule:** a tree crosses to an edge once, by its hash, and its readers share it.

**Fix.** None has been tried.

**Test.** `audit/bugs/edges/xe4_an_edge_cuts_off_a_crowd_of_newcomers.py`, expected to fail.

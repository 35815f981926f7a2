# An edge cuts off a crowd of newcomers to a large group

Bug: XE4

Found by: the independent test of edges at `598afa08`.

**How it showed.** 400 people on slow links were added to a group of 4,000. Their edge cut off 119, held 662 MB, and was sent 776 MiB for a tree of 2 MB.

**Cause.** Each Entry crossed whole, and was decoded into memory of its own. A gateway counts a shared tree once by its address, so on an edge each counted in full.

**Fix.** A tree or a large Welcome [crosses once](../../crates/relay/src/edge/pieces.rs), and later Entries name it by number. The relay compares bytes, as a hash would cost more than that. It also tells the edge what to forget, in the same lane, so the two cannot disagree. An edge of 0.2.0 is sent whole Entries.

**Measured.** In that case the edge now cuts off nobody, holds 265 MB, and is sent 8 MiB (one run of a debug build).

**Cost.** Each link keeps up to 64 MiB of pieces for a minute, at both ends.

**Tests.** `a_tree_crosses_to_an_edge_once_and_its_readers_share_it`, and [the first case](../../audit/bugs/edges/xe4_an_edge_cuts_off_a_crowd_of_newcomers.py).

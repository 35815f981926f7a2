# Rebuilding a disk over a shared wide-area link gets nowhere

Bug: C4

Found by: the independent test of the core at `414cbc76`.

Open: Rebuilding a disk can take far longer than it must if every relay has a link of under 2 Mbit/s.

**How it showed.** On a shared wide-area link, rebuilding a disk fills the link with repeats and gets nowhere. Every setting is the default. A case takes up to seven minutes, and 6 GB of disk.

**Cause.** Each helper asked for up to 64 MiB of segments at once, with the timeout of a small read. On a full link every piece was late, and was asked for again. Those bytes also used up the room for fetches, so a tree that a removal needed waited behind them.

**Fix.** Rebuilds and refills [share one delay-based window](../../crates/archive/src/transfer.rs) on each node, wait as long as other bulk does, and take no room from reads.

**Cost.** A rebuild starts slowly, and goes no faster than keeps most of its pieces within 500 ms. A silent node that still seems live holds a segment up for longer. Reads may use their 64 MiB besides.

**Test.** `a_rebuild_over_thin_links_holds_up_no_read_and_gives_up_no_fragment`. `a_rebuild_over_thin_links_repeats_little` is expected to fail. We guess that the emptied node's own pulls, which are not paced, are the cause.

The first version ended a transfer when all that it had *asked* for had come. Real relays showed that: checksums failed, and the node gave its fragments up as lost, and was ready without them. The test now checks that none is lacking.

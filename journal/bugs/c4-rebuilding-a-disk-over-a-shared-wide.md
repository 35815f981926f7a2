# Rebuilding a disk over a shared wide-area link gets nowhere

Bug: C4

Found by: the independent test of the core at `414cbc76`.

**How it showed.** On a shared wide-area link, rebuilding a disk fills the link with repeats and gets nowhere. Every setting is the default. A case takes up to seven minutes, and 6 GB of disk.

**Cause.** Each helper asked for up to 64 MiB of segments at once, with the timeout of a small read. On a full link every piece was late, and was asked for again. Those bytes also used up the room for fetches, so a tree that a removal needed waited behind them.

**Fix.** Rebuilds and refills [share one delay-based window](../../crates/archive/src/transfer.rs) on each node, wait as long as other bulk does, and take no room from reads.

The first version ended a transfer when all that it had *asked* for had come. Real relays showed that: checksums failed, and the node gave its fragments up as lost, and was ready without them. The test now checks that none is lacking.

**A second fix,** for links of under 2 Mbit/s at every node. Each step was added to the last. The simulator rebuilt one of five disks, with 60 MiB of history and four seeds. The table has the seconds taken, and the bytes sent for each byte of history.

| Step | 200 KB/s | 100 KB/s | 50 KB/s |
|---|---|---|---|
| None (one seed) | Over 300 | | |
| The emptied node's pulls share the window too. It tells each helper to keep a fragment that waits its turn | 226 to 326; 1.5 to 2.6 | 479 to 769; 1.6 to 2.8 | Over 1,500 |
| A helper begins no more segments than fill its window | 206 to 262; 1.3 to 1.8 | 437 to 474; 1.2 to 1.8 | Over 1,500 |
| A helper says which segments it is fetching. They had passed to another every 30 s, and now do so only when no others are left | 203 to 241; 1.1 to 1.4 | 387 to 446; 1.2 to 1.5 | Over 1,500 |
| A piece is awaited for three times as long as the last took | The same | 387 to 434; 1.2 to 1.3 | 1,010 to 1,200; 2.2 to 3.1 |

At 2 MB/s it took 21 to 28 s, and at 50 MB/s 2.5 s, with each step. So at 50 KB/s it ends in about the time that the link calls for, but helpers still repeat each other's work. The table is from before one last change: only a full piece now puts off the timeouts of those behind it, as letting short ones do so failed a test of forty nodes. This fix has not been run on real relays.

**Cost.** A rebuild starts slowly, and goes no faster than keeps most of its pieces within 500 ms. A silent node that still seems live holds a segment up for longer. Reads may use their 64 MiB besides.
The archive's datagrams have two more messages, and version 9.

**Tests.** `a_rebuild_over_thin_links_holds_up_no_read_and_gives_up_no_fragment` and `a_rebuild_over_thin_links_repeats_little`.

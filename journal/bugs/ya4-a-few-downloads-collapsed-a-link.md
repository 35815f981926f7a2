# A dozen downloads filled a link with repeats

Bug: YA4

Found by: the independent test of the core at `598afa08`.

**How it showed.** With two relays of nine down and 10 Mbit/s between regions, twelve people each saved a photo of 4 MiB. At most five had theirs after 121 s, and the link had carried 144 MiB for 33.

**Cause.** That of [XP1](xp1-a-crowd-of-readers-collapses-a-sound-cluster.md), on the node's thread: 32 parts were fetched at once, timed out, and were asked for again from other holders.

**Fix.** Files, trees, Welcomes and repairs are fetched under [the same rules](../decisions/lateness-shrinks-a-readers-demand.md) as history.

**Tests.** `many_blobs_are_read_over_a_thin_link_and_cross_it_once`, and [the script](../../audit/bugs/durability/ya4_a_few_downloads_collapse_a_link.py).

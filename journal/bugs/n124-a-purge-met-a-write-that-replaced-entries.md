# A purge that met a write which replaced entries stopped the node

Bug: N124

Found by: an independent check of the fix of N107, with random runs on real files.

**How it showed.** On real files, random writes ran beside purges, as they do in a relay. A purge failed with "the log could not be synced", on which a node exits and loses its votes.

**Cause.** `raft-engine` lists the old entries that it will copy, writes the copies, and then asserts that the entry before them is a copy too. That is false if a write has meanwhile replaced them along with earlier ones, as a new leader's does
in a log whose uncommitted tail has lain for long.

**Fix.** A write that replaces entries or installs a snapshot does not run during a purge.

**Cost.** Such a write may wait for a purge to end, and the node's other writes wait behind it.

**Test.** `entries_can_be_replaced_while_a_purge_moves_them` fails without the fix. With it, the random writes ran on 56 seeds without a failure.

**Independent check.** 39 seeds of random appends, cuts, trims and installs in three shards ran beside a thread that purged all the time, and reopened the log 40 times each. Nothing failed or hung, and the entries were always right.
By reading, there is no deadlock: a purge never waits for a write, and one that waits for room reports the full disk and gives up when the node stops. A full disk was not tried, nor a large purge on a slow disk.

# A confirmed move is lost to an addition that overlaps it

Bug: N196

Found by: an independent tester of the operator's tools.

Fixed by [making each order a compare-and-set](../decisions/orders-are-compare-and-set.md).

**How it showed.** On real relays, `move` was given for a certified node, and `add` a few tenths of a second later in the same folder. In 7 of 20 tries both exited with 0, and the cluster and the folder had the old address.
Neither order of the two gives that, since after a `move` the `add` is refused until the node runs at its new address. That breaks promise D22.

**Cause, by reading.** `add` reads the node's entry once, as it starts, and gives its order with that entry even after the move has been recorded.

**Test.** `a_confirmed_move_outlasts_an_addition_that_overlaps_it` fails without the fix. It holds the `add` just before its first order while the `move` runs.

In a later run of the same race, some pairs left the cluster with the new address and `federation.toml` without it. The folder merged whole entries, which is fixed too.

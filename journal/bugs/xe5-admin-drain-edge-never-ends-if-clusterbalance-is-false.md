# `admin drain-edge` never ends if `cluster.balance` is false

Bug: XE5

Found by: the independent test of edges at `598afa08`.

**How it showed.** With `cluster.balance = false`, `drain-edge` printed nothing and never ended.

**Cause.** The order travelled in the Roster, which a node made only if it was told its load.

**Fix.** Such a node sends a Roster with only its orders.

**Test.** [The first case](../../audit/bugs/edges/xe5_drain_edge_never_ends_without_balance.py).

# `admin drain-edge` never ends if `cluster.balance` is false

Bug: XE5

Found by: the independent test of edges at `598afa08`. What follows is of that commit.

Open: `admin drain-edge` never ends if `cluster.balance` is false.

**Harm:** minor, a hang with no word. **Takes:** plain use of a documented setting.

**Steps.** Set `balance = false`, start an edge, and run `hawser admin drain-edge east-a`. **Got:** it printed nothing in 60 s, and the edge ran on. Three runs of three. With the default it ends in 0.7 s.

**Promise:** docs/operations.md, Edges: the edge exits within five seconds (R40).

**Cause** (read): the order travels in the Roster, which `review_balance` makes only if the node is told its load (crates/relay/src/node/referrals.rs:43). Such a relay refers no device to an edge either, which the guide does not say.

**Rule:** an order to an edge does not depend on the balance.

**Fix.** None has been tried.

**Test.** `audit/bugs/edges/xe5_drain_edge_never_ends_without_balance.py`, expected to fail.

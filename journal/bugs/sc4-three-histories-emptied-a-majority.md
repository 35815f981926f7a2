# With three histories, a majority of relays set their data aside

Bug: SC4

Found by: the independent test of the operator's tools at `e8b29c23`.

**How it showed.** After two restores, each of three relays was started on a different history. Two moved their data to `log/damaged`, and `resume` offered to declare them dead.

**Cause.** A node gave way to any quorum that differed from it, although its members differed from each other too.

**Fix.** A node that tells another of a divergence describes its own log, and [only those of one history are counted together](../decisions/cold-starts-mark-the-log.md).

**Cost.** The peers' format is 15.

**Test.** `three_branches_on_three_nodes_wait_for_the_operator`.

# With today's `federation.toml`, `resume --not-members` never ended a cold start

Bug: SE4

Found by: the independent test of the operator's tools at `8c198bde`.

**How it showed.** Three relays were backed up, a fourth was added, and the three were restored with today's file. `resume --not-members` waited for the fourth. `status` advised `declare-dead`, which let the cluster resume but never finished.

**Cause.** A cold start also waits for the nodes that only the configuration lists, and the flag never reached the relays. `declare-dead` waited for the list to record the death of a node that it has never had.

**Fix.** Once `resume` has found no later list, it tells each relay that waits for such a node to go without it. `status` gives that command, and `resume` says to copy the file that it has changed. `declare-dead` is done once the cluster runs without the node.

The word is held in memory on purpose, like the word to resume: on a disk, it would let an image go without a node that was added later. Each `resume` needs the flag anyway, for as long as the folder has the node. Declaring the node dead instead would keep it from being added again.

**Tests.** `a_cold_start_goes_without_configured_nodes_that_are_not_members`, `declaring_dead_a_node_that_the_list_lacks_finishes`.

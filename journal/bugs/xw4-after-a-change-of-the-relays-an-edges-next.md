# After a change of the relays, an edge's next restart strands it

Bug: XW4

Found by: the independent trial of a pilot at `598afa08`.

**How it showed.** The first three relays were replaced. The edge followed, but after a restart it dialled only the old ones.

**Cause.** An edge stored nothing, and no step gave it the new `federation.toml`.

**Fix.** An edge saves its relays in `learned/nodes.toml`, as a relay does and by the same code, and its unit may write there. It starts from both lists, and tries both addresses of a relay that has moved. Only an edge that was down throughout a change needs the file, which the guide and the commands now say.

**Tests.** [The first case](../../audit/bugs/pilot/xw4_a_restart_strands_an_edge_after_a_change_of_nodes.py), which no longer copies the file if the guide says to, and [the guide's own steps](../../audit/bugs/pilot/xu7_xw8_xw4_the_guides_own_steps.py).

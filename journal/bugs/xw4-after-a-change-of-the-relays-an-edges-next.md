# After a change of the relays, an edge's next restart strands it

Bug: XW4

Found by: the independent trial of a pilot at `598afa08`. What follows is of that commit.

Open: After a change of the relays, an edge's next restart strands it.

- **Harm:** the guide is wrong, and the outage comes much later. **Takes:** plain use.
- **Steps:** replace the first three relays, and copy `federation.toml` "to every node". The edge follows, and is ready. Restart it.
- **Expected:** it links. **Got:** it dials only the old relays, and was still unready after 30 s. `status` says "not linked" and exits with 0, and no alert fires (XW5). An edge that was given the file starts. Moving all three relays with `admin move` did the same, in 1 run.
- **Runs:** 3 of 3.
- **Promise:** docs/operations.md:100, and "Edges".
- **Cause:** an edge stores nothing. Neither the guide nor `crates/cli/src/admin/reconcile.rs:12` names edges.
- **Rule:** every step that says "every node" says "and edge". `status` should warn of an edge whose file is stale.

**Fix.** None has been tried.

**Test.** `audit/bugs/pilot/xw4_a_restart_strands_an_edge_after_a_change_of_nodes.py`, expected to fail.

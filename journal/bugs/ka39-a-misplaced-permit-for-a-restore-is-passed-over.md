# A misplaced permit for a restore is passed over in silence, and `status --json` does not show that the time lags

Bug: KA39

Found by: the review of the journal at `598afa08`.

**How it showed.** Three things were found by reading.

| | Fix |
|---|---|
| A `may-found` that the relay could not delete was passed over in silence, and `admin restore` then blamed the network | The relay's log and `relay --check` name the file. `restore` says what a cluster with no leader needs |
| `hawser status --json` did not show that the relays' time lags | It has `clock_skew_ms` |
| `renew` gave a revoked edge a new key if no relay answered | `revoke-edge` marks the edge's folder. Another operator's folder has no mark, but relays refuse that key anyway |

**Tests.** [The guide's own steps](../../audit/bugs/pilot/xu7_xw8_xw4_the_guides_own_steps.py), and `no_node_takes_an_edges_name_and_a_revoked_edge_gets_no_new_key`.

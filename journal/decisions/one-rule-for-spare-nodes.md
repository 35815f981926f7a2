# One rule says which nodes can be counted on

**The problem.** Status, `wait`, `relay --check`, the forecast of a change and the metric each counted spare nodes in their own way, and each missed some fault:
a full disk ([S1](../bugs/s1-admin-remove-counts-nodes-with-full-disks.md), [S4](../bugs/s4-relay-check-counts-a-node-with-a.md)), an expired certificate ([S14](../bugs/s14-status-wait-and-check-count-nodes-whose.md)),
a lost link ([S15](../bugs/s15-with-one-link-down-a-node-that.md)) or an archive that cannot be written ([K21](../bugs/k21-status-counts-a-node-that-can-store.md)). The restart that they allowed stopped the cluster.

**The rule** ([`impairment.rs`](../../crates/relay/src/admin/impairment.rs)). A node counts only if it could be one of a bare majority that goes on alone. Each node sends its condition with the report of its disk,
so every node has all that the rule needs. Nodes that are impaired are left out, and then a greedy vertex cover of the missing links. The spares are the rest, less a majority.

| Option | Verdict |
|---|---|
| The command takes the lowest count among the nodes that answer | Not built. It cannot ask a node whose certificate has expired, and `--check` and the metric ask only one. One node that is cut off would also bring the count to nothing. |
| Bound the missing links by the degrees that heartbeats already carry | Not built. One node with many bad links would discount every node at their other ends. |
| Count votes, room and archives apart, and take the least | As it was. It is exact for each, but every new fault needed its own count in five places. |
| One set of nodes with no impairment | **Chosen.** |

**The cost.** The figure may be too low: two nodes with different faults may still make up a majority between them, and the cover need not be the least. `wait` now waits for a disk that is full.
A test checks 2,000 random clusters, from every node's view, against a search of all majorities.

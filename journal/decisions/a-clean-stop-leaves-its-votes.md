# A node that the others need leaves its votes with one of them as it stops

**The problem.** With the largest minority down, an orderly reboot stopped the cluster ([R21](../bugs/r21-a-restart-stops-a-bare-majority.md)). Nothing on the node's own disk can show that the disk is current.

**This was built in `491ef2fd`, and undone** for GC1 and GC7.

**The rule.** The node takes no more input, makes a last write, and gives that write's stamp and its replica ids to one peer. The peer keeps them in memory, and offers them to
the first later process that it hears, and to no other. That process takes them if its log ended with that write.

The ids must never be in two places. Suppose that the next process kept them by its restart marker, out of the peer's hearing, and committed entries. A backup from the time of the stop could then get them from the peer.
So after a deposit, the marker counts only once that peer has heard the new process.

| Option | Verdict |
|---|---|
| Leave them with every peer | A peer that missed the next process would give them out again. |
| Destroy the marker at the deposit | Restarting both nodes of a bare majority, one after the other, would lose the votes. |
| Deposit at every stop | Every restart would depend on one peer's staying up. |
| Deposit only if the others have no majority without this node | Chosen. |

**Cost.** Such a stop takes one more sync and a round trip. If the peer is then lost, the node has no votes, even with its marker. The rule is tested in the simulator and on real relays, and is not in the model.

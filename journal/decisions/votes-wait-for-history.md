# Votes change only when history has moved, and the nodes decide when that is

**Problem.** The cluster gave a new node its vote as soon as it had the log, and knew nothing of the archive.
Going from 3 nodes to 9 then made four nodes a minority while three still held all history.

| Option (only the last was built) | Why not |
|---|---|
| `hawser admin` watches the archive, and gives a second order | A move of hours would depend on a laptop, and the list could change between its look and its order |
| Each shard's leader changes its own voters when its own history is safe | Shards would disagree on who the nodes are, and "a minority" would have no one meaning |
| **The list marks nodes as joining or leaving, and shard 0's leader completes all of them in one version** | |

The archive's verdicts name the list that they are about, and the completion names the version that it follows,
so neither can be applied to another. The cluster still knows nothing of the archive: it offers
`complete_changes`, and the node calls it.

Two tests move 8 MB at 1 MB/s a leader, and kill a minority the moment that `hawser admin` returns. With the
check of the archive taken out, both lose history for good. With it, both read everything.

- **Draining is not leaving.** The first wiring told the archive that a drained node was leaving, so draining
  for a reboot could have recoded 39 TB.
- **Joining nodes that are down can stall archiving**, as every segment must be safe under both lists. So `add`
  refuses a node that does not answer.
- **A stalled archive refuses sends.** Only archiving trims the log, so the choice is that or a full disk on every
  node at once. A leader refuses at 64 MiB unarchived in a shard, and commits and removals at twice that.

## Later: ready is not whole

The audit emptied two disks of five, waited for `/readyz`, and destroyed two other nodes. History was unreadable: the first two had rebuilt
a third of their fragments. That is more than a minority damaged, but our guide invited it. We added `hawser admin wait` and had the
test wait for that. It was the wrong fix, and [has been replaced](ready-means-repaired.md).

## Later: with nodes dead

Waiting for both lists never ended with some counts of dead nodes, and filled every disk with others. [The rule has changed](redundancy-within-a-budget.md).

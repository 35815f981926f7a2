# Each cold start marks the log, so that a lost period's disks are known

**The problem.** When every disk is put back, the log grows again from an earlier point, with the same terms and indexes. A disk from the lost period then passed for a part of it
([SA1](../bugs/sa1-after-a-rollback-one-relay-that-is.md), [SA2](../bugs/sa2-putting-newer-disks-back-on-only-some.md), [SA4](../bugs/sa4-repeating-a-change-of-nodes-that-a.md)).

**The rule** ([`branch.rs`](../../crates/cluster/src/branch.rs), [`divergence.rs`](../../crates/cluster/src/replica/divergence.rs)). A restore loses every replica id, so it always ends in a cold start. Each adds a random mark to the membership.
Two logs have diverged if one lacks a mark of the other, and has committed its index or reached its term. Such a replica is neither taken on nor counted in a cold start. Once it has been outvoted,
its relay moves its log and archive to `log/damaged`, and starts again in the same process. A list of nodes carries the marks of shard 0, and is refused likewise.

| Option | Verdict |
|---|---|
| Terms that never repeat, as from a clock | Not built. The lost entries are committed, so Raft cannot replace them, and the archive has been made from them. |
| The later branch wins | Not built. The guide tells the operator to put the newer disks back, and those are of the earlier one. |
| A leader's word is enough to empty a node | Not built. A leader that was put back with its memory could then empty a sound one. |
| Exit, and let the operator empty the disk | Not built. A cold start waits for every node, so a minority would stop the cluster. |
| A quorum's word, and nothing is deleted | Chosen. |

**Wrong guess.** At first a node also refused another branch's list on which it had been declared dead. An existing test showed that. The operator has gone on without that node's log, so it must believe that.

**More wrong guesses.** The first rule took the word of any quorum of the node's own voters, in each shard by itself.

| It missed | The rule now |
|---|---|
| Those may differ from each other ([SC4](../bugs/sc4-three-histories-emptied-a-majority.md)). | Only logs that lie on one history are counted together. |
| The list may have changed on either side ([SC5](../bugs/sc5-a-diverged-minority-never-rejoined.md)). | They also prevail as a majority of both lists together, or of their own if they have a leader. A majority of their own alone would let each side empty the other. |
| A saved commit index lags ([SC2](../bugs/sc2-newer-disks-on-a-majority-lost.md)). | Entries that a cold start never saw count as a divergence, unless most logs took part in it. Counting every entry past a mark would empty a deposed leader after a plain power cut. |
| An idle shard shows no divergence ([SC8](../bugs/sc8-shards-could-keep-different-histories.md)). | What any shard finds stops the cold start of all. |

**Cost.** The log's format is 8, and the peers' 14. A mark takes about 12 bytes in each membership, list and report. What is set aside takes room until the operator deletes it.

**Limits.** Only the last 256 cold starts are remembered, and those of earlier releases left no mark. A node that diverges and is not outvoted waits, and says why.

# A repair lasts as long as it makes progress, and a holder that cannot look says nothing

Once [a vote waited for repair](ready-means-repaired.md), a review looked for ways to end that wait too soon, or never. It found six.
Each has a test in `crates/archive/tests/archive/share.rs` that failed first. All figures are from that virtual cluster.

## Too soon

**A holder that was out of descriptors answered "absent".** With two disks of five emptied and two holders starved for 8 s, 40 good
fragments were given up for lost and both nodes were ready. Losing two other nodes then lost history. Such a holder is now silent, and
so is waited for. An I/O error had the same effect, and now gets an answer of its own: the asker turns to other holders at once, but takes it
as no proof. Only a missing file, a short one or a bad checksum is. A disk that fails for good is waited for until it is changed.

## Never

**Repair collapsed on a slow link.** Four leaders each offered four 8 MB fragments. None arrived within a placement's 10 s, so all
were thrown away, the node was passed over for a minute, and it began again. Seconds to repair 24 fragments, or how many were done at 400 s:

| Mbit/s | 150 | 100 | 50 | 20 | 10 |
|---|---|---|---|---|---|
| The link's limit | 10 | 15 | 30 | 76 | 153 |
| Before | 14 | 159 | 8 done | | |
| A placement lasts while its fragment advances | 14 | 25 | 213 | 0 done | 0 done |
| And the holder halves its pulls at a failure | 14 | 26 | 232 | 15 done | 5 done |
| And it waits 4 s before asking again | 14 | 19 | 35 | 203 | 5 done |
| **Progress is the node's, at both ends; no halving** | 14 | 18 | 34 | 83 | 163 |

Halving was a wrong guess: a refused request looks like a stall, and one stall ends all of a leader's repairs to that node.
The cause was that each transfer judged silence alone, though they all stood in one queue. The price is that a large repair takes 4 s to
notice a lost datagram, and 12 s to give up on a dead leader.

**Recoding collapsed likewise**, so nodes on slow links could never join. It too now lasts while it advances. We had thought that its manifest
needed answers under 10 s old, but an answer is void once its node goes down or restarts, whatever its age.

**Being asked for a fragment that it knew it lacked made a node list its disk again**, and it needs a moment with no listing owed in any
shard. With 32 shards of lost history, all was given up at 34 s and the nodes were ready at 102 s. Now it is 34 s.

**Repair waited for a layout that it does not use.** There is none while most of the next node list has yet to start.

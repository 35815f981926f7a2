# A region that has fallen behind imports the log, and spares its last current node

## The problem

At the peak on forty VMs, at `a7310dc6`, the log began at 95 MB/s and five of one region's thirteen VMs lost two to four cores to their hosts. Twelve of that region fell behind, and stayed so until traffic ended.
A third of the relays served nobody, and excess p99 was 50 s. These are means from 70 to 110 s, when the log was 52 MB/s.

| | Log applied | Sent to peers | Tunnel's thread | Behind by |
|---|---|---|---|---|
| The twelve | 46.3 to 49.1 MB/s | 5 to 80 MB/s | 30 to 47% | 6.9 to 7.9 s |
| The one that was current | 52.0 | 182 | 94% | |

When traffic ended, most shards lacked the very same number of entries on different nodes. So all were at one frontier, and that moved as fast as the one node could send it to them.
[A follower fetches](followers-fetch.md) from another region only if *no* neighbour has the entry. A region with one current node was therefore worse off than one with none.

## The changes

1. **While over two thirds of a region are fetching a shard, the others count as distant.** One importer asks them or another region, and the rest ask the importer and each other.
2. **A node that is catching up is not shunned as a source for calling itself slow.** A relay calls itself that whenever its devices are late, which they all are then. Each of the twelve would otherwise import for itself.
3. **A payload that has been expected for a second is fetched,** even if nothing else is. Its timeout is twice the recent waits, so five seconds of congestion left single shards stuck for up to 20 s afterwards. The simulator showed this, and the VMs did not.

## In the simulator

Forty nodes have 12 shards, on links of four times the log. Twelve of a region get a fifth of the log for 5 s. Three of those then stay at twice the log, and the current one at three times.
The table is for seed 1, over the next 16 s, and each row adds to the one above. *Late* nodes call themselves slow, as relays do.

| | Until 37 nodes serve | A follower's median wait by then | Crossings, in the worst 2 s |
|---|---|---|---|
| Before | Never | 4.7 s, and 10.1 s if late | 16.9 |
| 1, with late nodes | Never: 31 serve | 0.45 s, with some shards 13 s behind | 25.3 |
| And 2 | Never: 35 serve | 0.77 s, with some 20 s behind | 4.6 |
| And 3 | 15 s | | |

Seeds 2 and 3 took 13 s and 6 s. What was missed crosses the wide area about four times, where a region that was switched off takes it 1.3 times.

## Built and rejected: slow importers stand down

A region serves again only when every shard is current, so its thinnest importer sets the pace. In [this patch](../tried/slow-importers-stand-down.patch), one that takes in under 1.5 times the log for 1.5 s leaves the work to the next.
The three seeds took 6, 6 and 10 s. But a region that had been switched off then did not all serve within 12 s, and one with a thin way in failed its test too. We suppose that importers which were doing all that they could kept replacing each other.

## Wrong guesses

- **That thin importers were why single shards stuck.** We built that patch first, and it changed nothing at all. Those shards were waiting for payloads, and fetching nothing.
- **That pausing the twelve would reproduce it.** They still counted as serving when the scene first looked.

## Not built

Leaders could go on forwarding the head of the log to a region that is behind, so that any rate of fetching closes the gap. On a link that is thinner than the log, that [starved the fetches](followers-fetch.md#wrong-guesses).

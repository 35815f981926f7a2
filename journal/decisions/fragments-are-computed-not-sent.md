# Every node computes its own fragment, and the log holds only seals and manifests

**Problem.** History must outlast any 19 of 40 nodes, at under 3 bytes of disk a byte, and the log may
be trimmed only once it does. The usual way has a leader encode each segment and send the fragments
out: 2.5 times the write stream again, over the links that the log needs.

**Decision.** Every node already holds the same records when it applies a seal. So each builds the same
segment and keeps one row of the code. The leader asks, counts the answers, and proposes a manifest
when k + f nodes have synced. k is 16/21 of the live nodes that would survive the worst minority:
16 of 40, 3 of 9, 1 of 3.

Measured with `cargo bench -p hawser-archive -- append forty`: real files, a simulated network, one run
each on a busy machine, keepers off.

| Records a second a shard | Stored | Disk per byte, whole blocks | Read back from a random 21 |
|---|---|---|---|
| 3,750 (peak) | 1,001 MB | **2.55** | all; 47% of fetches decoded, 8.1 bytes sent a byte |
| 15 | 30 MB | 2.70 | all |
| 1 | 2 MB | **4.51**: 6 KB fragments in 4 KB blocks | all |

Storing that gigabyte sent 0.8 MB between the 40 nodes in all. It cost each node 2.1 ms a megabyte,
syncs and simulator included, which is a tenth of a core at peak. The core thread pays 173 ns a record;
its longest pass of 1,200 records took 1.3 ms.

## The layout is not in the seal
The first sketch put k and the holders in the seal entry, with a further entry to change them when nodes
die mid-seal. Neither is needed. A fragment's file name fixes its every byte, so plans cannot collide; the
log accepts one manifest for each generation; and a node deletes only what its own applied prefix shows to be
superseded, which then stays so. Plans are soft state, and one mechanism serves sealing, repair and
recoding. The price is one more round trip before the log can be trimmed.

## A manifest says who should hold, never who does
A holder can be wiped a moment after it answers. So each node audits its disk against the catalogue and
reports to the leader every second. The leader rebuilds what is lacking, and the holders pull it. Letting
a wiped node repair itself would have it fetch 16 bytes for each one it holds, all 39 TB through one node.

## Changing the node list
Going from 3 nodes to 9 makes four nodes a minority while three still hold everything. So nodes are first
*joining* or *leaving*, every rule must hold for both lists, and the vote changes only when the leaders
report the history settled.

## What it costs
- With a region down k is 5, and with 19 nodes down it is 1: 21 copies of what is written meanwhile. That
  is what "any minority" means then. It is recoded when they return or are struck off.
- Moving a segment to other nodes recodes all of it. Handing over single positions would write a sixteenth
  as much, and is not built. Half the slack is used up first, so replacing three nodes of 40 recodes nothing.

Both costs were worse than this, and three of 40 did recode everything. See [the budget](redundancy-within-a-budget.md) and [extending codes](codes-are-extended.md).

## A quiet shard is sealed hourly
The 4.51 above had two causes. Sealing every five minutes made 6 KB fragments, and 2 MB was too small a sample to
outweigh 40 nodes' directories. With 10 MB it is **3.79**, and sealing hourly makes it **2.77**, with 10,080 fetches to
read it all back in place of 27,088. Waiting costs nothing, as the log keeps the tail safe and size still bounds it, so
an hour is now the default. A shard much quieter than that still pays a block a node an hour.

On 40 real relays, with no keepers, 232 MB of 1 KB messages took **2.68** bytes of disk a byte of ciphertext, and a
device read it all from a random 21 in 17 s (`cargo test -p hawser-cli forty -- --ignored`, one run).

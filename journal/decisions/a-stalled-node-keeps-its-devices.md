# A stalled node keeps its devices

## The problem

A node that lost touch with a majority for 1.2 s closed every connection. That moves devices quickly off a node that is cut off. But
with 19 of 40 relays destroyed, the other 21 each need all the rest, so one late node put them all out of touch. They
[shed their devices 184 times in a minute](../runs/forty-machines.md), and the dials took what capacity was left.

## The choice

Such a node now *stalls*. What it has is committed, so it may go on showing it, and leaders judge whatever it passes on. It withholds
what could be stale: a Hello (the device may be revoked), the end of a log, seats, lookups, history and files. It offers nobody for a turn.

Telling devices to look elsewhere would have been the same storm, less the Hellos: a refusal costs a whole handshake. So the node
first guesses whether anywhere is better.

| What it sees | Its guess | An idle device dials every | One with a send waiting |
|---|---|---|---|
| Nodes lost just now would make a majority, or serving peers have a leader that it lacks | Cut off | 1.5 s, starting within 0.5 s | 0.3 s, starting at once |
| Most of its live peers still serve, 300 ms on | Behind | 4 s | 0.5 s |
| Neither | All are stalled | 60 s, and is not told for 2 s | 7.5 s |

Nodes that were down well before the stall do not count, which is what tells a bare majority from a minority. The guess sets only a
pace, so a wrong one costs time. A node still sheds when it has not heard a majority for 15 s, or must skip records by a snapshot.

## The rest of the spiral

| What fed it | Now |
|---|---|
| A peer whose echoes came over 1.2 s late was dead, though they kept coming. | It stays live while they advance, up to four times as late. |
| A node that was itself held up woke to stale echoes, and took all its peers for lost. | Gaps are timed on its waking clock. |
| With a bare majority, one follower's silence of 0.8 s made every leader step down. | A leader waits five timeouts for a few stragglers. If most are silent it steps down as before. |
| On starved processors every disk looks slow, and leaders passed their shards round. | A slow disk is a reason only while half of the peers have been steadily fit. |
| Snapshots queued for a slow disk without bound, and the deletion of old ones queued behind them. | One waits at most, for each shard. |
| A device's dials piled up. | [Five at most](suspect-early-switch-late.md). |

## Measured

`minority.toml` with seed 2025530503 and all 40 relays on three cores (`--relay-cores 0-2`), one run each. Its set-up plays 20 days as
fast as it can, which is the overload.

| | Shed their devices | Elections, 42 of them first | Handovers | Outcome |
|---|---|---|---|---|
| Before, `1641833` | 349 times | 246 | 191 | The phones ran out of descriptors. The relays wrote 33 GB, and filled the disk. |
| Stalls, patient leaders and late echoes | 17 times | 318 | 229 | Relays ran out of memory in set-up. It shared the machine, and the full disk, with the run above. |
| All of the above, `70c2411` | never | 155 | 62 | Every promise held. Sends stalled for 4.6 s. 3.3 GB, and 330 MB in the largest relay. |

## What we got wrong

- *Keeping the devices will be enough.* The second row is what remained. We found the snapshots by profiling it: each hour's sweep asks
  for one, and here an hour passes in under a second. Any disk that is slower than its log would have done the same.
- *Liveness will stop flapping.* In the last run peers were still marked lost 2,700 times, and nodes stalled over 200 times. With 200 threads on
  three cores some really do sleep for seconds. It no longer costs the devices their connections.

An application is not told of a stall, so it shows "connected" while nothing arrives.

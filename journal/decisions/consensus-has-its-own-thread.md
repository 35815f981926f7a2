# Consensus has a thread of its own, and the node sees it through a handle

## The problem

One thread polled the peers' sockets, did their TLS, ran Raft, served requests and applied every log. At the peak, on forty machines, it was 77 to 93% busy, and nodes stalled
37 times. A node that was merely busy answered heartbeats and appends late, so it slowed every commit that needed it, and then looked dead.

The simulator could not show any of that. The fair queue, the write controller and the balancing of devices were joined in a function that read the real clock, and `Node` had a second mode, without
them, for seeded runs. So first that function became [`Round`](../../crates/relay/src/round/mod.rs), which both run, and the second mode went.

## The choice

[`Consensus`](../../crates/relay/src/consensus/mod.rs) owns the cluster. After each turn it leaves the node a *report*: the events, and a view of the cluster just after the last of them. The node leaves it
*commands*, and how far it has got. A batch that has not been collected takes in the next, and only one with events or commands wakes the other thread.

The view is always somewhat old, so we went through all that the node asked of the cluster, and asked what a late answer could break.

| What | If it were late | The rule |
|---|---|---|
| A proposal | It lands in a later leadership, whose tip it was not gated on | It names its leadership. That is the only refusal that comes late, so no refused proposal is followed by an accepted one. The handle checks sizes at once. |
| A lease | A message reaches a disk after a successor's removal | Batches wait on the consensus thread, which judges the lease just before the append, by a clock that it read after the batch came. |
| A suspension's "saved" | A deposed leader says so | The node names the leadership, and the consensus thread is then asked for its lease. |
| `uncommitted_bytes` | An interrupted leader begins again over entries in transit | The handle counts what it has proposed and not yet polled, so this is exact. |
| Completing a change of nodes | History was judged safe under another list | The command names the list. |
| The agreed time | A stuck node stops voting on it, or a record is acknowledged across a leap | The consensus thread reads the clocks and votes. The node doubts the time if the view is a second old by either clock. |
| Delivery credit | Entries in transit are not counted | Credit is an offset, as in QUIC. At most 32 MiB are between the threads, and the rest wait in the log. |
| Peers' datagrams | TCP no longer holds them back | They are dropped beyond 128 MiB, or while the node is five seconds behind. |
| Completeness | A restarted node votes before its node has spoken | A new cluster is incomplete, and has no credit. |
| `/status` | It shows a list that the archive has not seen | The cluster is asked first, and the node after it has acted on all events up to then. |

**Each half watches the other.** Once a report has waited two election timeouts, the node says that it is unfit and hands over its shards, unless most others are no better off. After five it is no longer
current, and if others serve, the consensus thread itself tells the gateways. A node that runs for two seconds without a report takes itself to be cut off. Both go by clocks that leave out pauses of the whole process.

The simulator runs both halves with seeded delays, and has a fault in which either hangs for up to ten seconds. Its first 3,000 fresh seeds passed.

## Weighed and not built

- **A lock round the cluster.** The node would have waited behind TLS for every datagram, and the cluster would have changed in the middle of a round.
- **Fencing by Raft's term.** A leader whose hand-over fails closes and opens again in one term. A proposal could be refused in between, and the next accepted.
- **Bounding how much one round applies.** The view would then be as old as the backlog, and a node that was behind would doubt the time.

## What it costs elsewhere

- A leader whose node thread is stuck keeps its shards for 1.2 s, where its silence used to lose them in 0.6.
- A node that is stuck for good still votes and logs, but trims nothing. `/healthz` fails, as before, so that a supervisor restarts it.
- Entries that have left the cache are still read back on the consensus thread, for a follower or a node that is far behind.
- More wake-ups, which the next section measures.

## Measured

All of this is from a shared machine at a load average of 100 or more, so the waits say nothing, and CPU times are high. `harbor-day.toml` was cut to 12 s. Figures are sums over nine relays.

| Build | Node and consensus, cores | Their wake-ups a second | All threads, cores |
|---|---|---|---|
| One thread (`949ed16`), one run | 1.54 | 14,600 | 5.53 |
| Two threads, one run | 1.93 | 27,400 | 5.75 |
| The same, two more runs, the last under the profiler | 2.07 and 2.22 | 27,600 and 26,900 | 5.50 and 5.71 |

So at this light load the second thread costs 0.4 to 0.5 cores, or 7 to 10% of the relays' time. About a third of each thread's samples are in going to sleep and waking others.

On `hawser-load follower`, at 150,000 records a second, the consensus thread took 0.89 and 1.04 µs a record in two runs, and the log's thread 0.82 and 1.14. Our aim for both together was 0.7.
We had guessed at copies. They were 7% of the one thread and 5% of the other. Fresh pages were 20% of the consensus thread, and decrypting 4%. The log's thread spent 42% in `fdatasync` and 24% in `pwrite`.

One cure for the wake-ups is letting the node's thread take consensus's turns while it is idle, and waking the other only for input that comes during a round. It was [built later](only-busy-relays-rest.md), and saved too little.

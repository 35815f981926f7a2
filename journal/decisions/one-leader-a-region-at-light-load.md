# One leader a region would halve the frames at light load, and a turn visits only what has work

Gathering and the reports have [since been built otherwise](a-small-federation-has-one-leader-a-region.md).

## The problem

On `forty-light.toml`, forty relays spent 15 cores and 130 frames a message on 1,250 messages a second.

## Where the frames go

This is counted by hand, for a pulse of 10 ms.

| Kind | Each time | Times a second | Frames a second |
|---|---|---|---|
| A leader's batch: 20 questions, 20 answers, 39 appends, their acknowledgements and 39 commit notices | About 150 | 850, as 15 leaders each have a batch at over half of the pulses | 125,000 |
| Node heartbeats | 1,560 | 10 | 15,600 |
| Reports of load and of space | 1,560 | 5 | 7,800 |
| Posts on their way to a leader | 1 | 1,200 | 1,200 |

A batch costs the same with one message as with fifty. Every node must hear of each region's commit, and twenty must confirm and acknowledge it, so no batch can take under 120 frames.
What can fall is the number of batches. With one leader in each region it is 300 a second at most, which with the heartbeats makes a floor of about 50,000 frames.

## What was built

**Only the last of these three is in.** The other two are the commits "Gather each region's shards on one leader at light load" and "Let relays' routine reports ride on heartbeats", which have not been merged.

- **A region's shards are gathered on one node.** They spread to one node in three when a leader is slower than its neighbours for a second, or a relay is busy:
  messages or jobs queue at a leader, the log grows by 6 MB/s, or 100,000 devices are connected. The last keeps a cluster of full size spread by night too, so a surge never waits for shards to move.
- **Reports of load and space ride on heartbeats,** beyond twelve nodes, and wake no node's thread.
- **A turn visits only the [shards](../../crates/cluster/src/cluster/shards.rs) and peers that have work.** It had passed over all 42 shards about ten times, and over 78 outboxes about five times. Six simulator seeds had the same trace before and after.

## Measured

The `replication` example, with `1250 350 10` and one seed, counts what gathering saves. This was before collectors, and has no reports or Lookups.

| Leaders | Frames a second | Busiest node's bytes, over the mean | Excess at p50 and p99 |
|---|---|---|---|
| 15 | 128,000 | 2.6 | 2.8 and 4.0 ms |
| 3 | **59,000** | 10.3 | 2.4 and 3.7 ms |

Real relays ran only on a machine at a load average of 90 to 200, so **no saving of processor time has been measured,** for any of the three. A profile there put about three fifths of forty relays' time in the consensus thread.
Two thirds of that was outside the kernel, and passes over shards and outboxes were among its largest parts.

**Why gathering is not in.** With collectors, its own test failed. Three sole leaders had links of four fifths of what they had been sending, and no admission control.
They lost their shards in elections and not by handing over, and some nodes were not serving 8 s later. Shards must spread before a leader's link is that full, perhaps by the bytes that it sends.

## What gathering costs

- A sole leader sends five times the small entries: about 6 MB/s on forty-light, by arithmetic. On a link that cannot carry that, its region is slow until the shards have spread.
- Its death stalls a third of the groups and not a fifteenth, for no longer. Three nodes can cause that, and not fifteen.
- Each move stalls a shard for a few round trips. So shards stay spread for 5 s after the first strain, and four times as long after each later one, up to 21 minutes.
- Nine nodes in three regions gain no frames, as they already have three leaders.

## Weighed and not built

| Idea | Why not |
|---|---|
| Always one leader a region | At the peak it would gate 50,000 messages a second and check a third of all commits. That was never measured. |
| A region's frames go through one neighbour | It saves what gathering does, but adds two hops and two waits to every crossing. |
| Nodes beyond the quorum answer only with their heartbeats | They already put off their answers for 20 ms. It would save about 3% of the frames that are left. |
| Half the heartbeats between nodes that lead nothing | About a tenth of what is left, but every judgement of a peer's lateness counts in heartbeats. |
| One system call to wait, and not two | `epoll_pwait2` needs Linux 5.11. The second call was about 1% of a relay's time. |

## Wrong guesses

- **That any lag at a leader shows strain.** On a starved machine every node lags, and spreading then added frames when processors were shortest. A leader must now stand out from its neighbours.
- **That a byte more in each heartbeat was harmless.** It changed the traces of three tests of thin links, which then met [N470](../bugs/n470-a-shards-catch-up-is-starved.md) or its like. The time is now sent only while shards are spread. That avoids those seeds, and fixes nothing: seven of seeds 200 to 229 meet N470.

# Where a stall's time goes, and an oracle for it

## The problem

Losing one relay should stall sends for at most 1.5 s, a region for 3 s, and 19 of 40 for 5 s. Real runs had missed all three, and nothing said where the time went.
The cluster's own tests time a new leader's first commit, and the simulator checked only that work ends within 90 s.

## The trace

Nine real relays at `a34cc866`, with 4,000 sends a second. The relays' logs were read against each send. Times are seconds after the fault.

| Fault | Elected | First commit | The relay tells its devices | Longest wait |
|---|---|---|---|---|
| A leader is killed | 0.2 | 0.35 | Their connections close | 0.7 |
| A leader is paused | 0.9 | 1.0 | Never. They suspect it 0.9 s after a send. | 1.5 |
| A leader is cut off | 0.8 | 1.0 | 1.05 | 1.5 |
| A region is cut off | 1.05 | 1.35 | 1.05 | 2.7 |
| A region loses power | 1.0 | 1.2 | Never | 2.2 |

So **the longest waits are those of the failed relay's own devices,** and not the election's. After they know, they need three round trips to dial, one to be greeted and a whole send.

A report's `stall_ms` counts sends up to the next fault, so it includes those that the *next* fault stalls. That kill was reported as 1.45 s. Figures here stop a second earlier.

## The oracle

`hawser-sim failover` draws a fault, a target and a condition from a seed, times every send, and holds it to [a bound](../../testing/sim/src/failover/scene.rs).
The conditions are a busy machine, slow nodes and slow disks. It also fails a run in which a shard elects a leader without cause. Its first version failed 32 of 300 seeds, 26 of them with a slow disk.

| What it, or reading, found | Now |
|---|---|
| A cut-off node knew only when its peers' echoes were 1.2 s old. | It knows once a quorum has been silent for one election timeout. |
| Raft probes each follower after an election, and sends no more until it has synced. Devices on a relay with a slow disk got no record for two syncs, though no quorum needed it. | A new leader streams from where the follower's report says that its log ends. |
| Deaf nodes went on reporting, and passed for a quorum with fast disks. Candidates then stood again before a slow vote could come, **until the fault ended**. | Only live nodes count as fast. |
| A candidate counted on a slow disk's vote, when another could have won without it. | Slow disks count only if the prompt ones make no quorum. |
| A pre-vote, and the rejection of an append, waited for up to two syncs. | They promise nothing, and wait for nothing. |
| A bare majority waited for the most stretched of its nodes' timeouts, of up to 2.6 s. | The configured timeout is enough once most others have given the leader up. |
| If one node of a bare majority paused in an election, the rest took themselves to be left out, and sent their devices away. | That takes a voter that is heard and has a leader. |
| A leader whose node thread had stopped kept its shards for 1.2 s. | 0.6 s, if it finishes nothing at all. One that is only behind still has 1.2 s. |
| Nobody told a sender to retry if the election took over 3 s, if a leader had queued its messages, or if a new one had held them for a second before it opened. It waited for its own timer, of up to 10 s. | [All are told](../../crates/relay/src/node/routing/in_transit.rs). One whose requests were only held is not, so they travel once. |
| A sender that was told to retry sent only eight messages, as its record was overdue. The rest waited for another commit. | It sends its whole flight. |
| With 19 of 40 lost, the unluckiest device dialled a dozen dead relays, 180 ms apart. | After seven it dials every 80 ms, so it passes all 19 in under 2.5 s and not 3.5. The figures below are from before this. |
| A read of history that had begun before a loss asked each lost holder in turn, for 1.5 s each. | It asks live ones first. |

## Measured

In the simulator, six seeds each. The changes were not measured one by one, but each row is aimed at one of them.

| Scene | Before | After |
|---|---|---|
| A leader of nine is killed, beside slow disks | 2.1 to 3.6 s | 0.5 to 0.9 s |
| Two of five go deaf, and a slow disk is needed | 11.5 to 13.1 s, for a fault of 10 s | 6.8 to 7.2 s |
| A leader's node thread hangs: until another is elected | 1.35 s | 0.8 s |
| 19 of 40 lose power, and five of the rest are slow (three seeds) | 4.4, 5.2, 7.2 s | 3.1, 3.9, 4.0 s |

On eleven real relays with 8,000 sends a second. Old and new ran side by side, three times, with priority on a shared machine whose load was about 145.

| Fault | `a34cc866` | After |
|---|---|---|
| A leader is killed | 0.56, 0.58, 0.64 s | 0.58, 0.56, 0.57 s |
| A leader is paused | 1.36, 1.48, 1.50 s | 1.40, 1.47, 1.45 s |
| A leader is cut off | 1.64, 1.62, 1.65 s | 1.42, 1.39, 1.42 s |
| A region is cut off | 3.63, 3.20, 2.24 s | 2.01, 1.95, 1.84 s |
| A region loses power | 2.32, 2.31, 2.26 s | 2.25, 2.26, 2.18 s |

## Why `wide-regions` stalls on a starved machine

With its fifteen relays given about half of the processor time that they use otherwise, it stalled for 53 s. A restart then took up to 17 s, and not 2, and the workload kills a relay every 6.5 s.
Its relays have no `run_dir`, so each kill costs the votes until the relay is ready. Seven were not yet ready when seven lost power, only two of them the same. No election could then be won,
and a cold start waits for every node. The checker counts running processes as a majority, and so calls that a broken promise. It is [R21](../bugs/r21-a-restart-stops-a-bare-majority.md), and no election was at fault.

With enough processor time its longest stall was 10 s, for a device whose backlog stopped for 8 s when the minority was lost. That led to the row on history above. The link is inferred.

## What failed, and what was left

- **Taking a gap in a quorum's *echoes* for a cut** also catches a node that can hear and is not heard. But a surge that fills a node's way out makes the same gap, and the surge's test failed. Only silence counts, so a mute node still takes 1.2 s.
- **Skipping the pre-vote** would save a round trip, as the reports already show a quorum. Not built: elections are not on the longest path, and it would depose a leader that returns in that round trip.
- **Having a relay keep what it forwards, and send it again itself.** Not built. The device's round trip is hidden behind the new leader's first commit.
- Some of the first failures were the scene's own. Its phones had dialled relays that were still starting, and shunned them for 30 s.
- The devices of a relay with one hung thread wait for 2 to 5 s, as its gateways answer their pings. The oracle allows for that.

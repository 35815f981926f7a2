# Election timers stand still while votes wait for a disk

## The problem

Five real relays took 20 sends a second. One relay's syncs took a second, and two others lost power for 5 s. Two shards then had no leader until
the slow disk healed, 55 s later, although a majority was up throughout. Their terms rose every 2 s.

A vote leaves only once its term is durable, and a replica sent no reports meanwhile. The candidate then saw no quorum, and stood again after
2.4 s, so every vote came too late. The silence also made the shard look stranded: status said "waiting for r2n0, which may hold the best log",
whose remedy is `declare-dead`, of a node that was running. And `hawser-load` said that every promise held, as the backlog cleared in the end.

## Options

- **A longer timeout.** With `election_timeout_ms = 1500` that run stalled for 7.3 s. It slows every failover, and only moves the limit.
- **Exponential back-off without a cap.** Not built. It ends for any sync time, but wastes a sync for each doubling, and a long outage would leave a long wait behind it.
  [That had already been a bug](candidates-stand-in-turn.md).
- **Say that the vote is on its way.** Chosen. A timeout is for what cannot be known, and a replica knows that it is syncing.

## The rule

A replica without a leader always reports. The report says whether its term, or a request or answer in an election, is waiting for its disk. While any voter says so,
nobody stands, unless a quorum has much faster disks. A disk counts as much faster once it has been idle for four times as long as its own sync took.
A cold start begins no ballot meanwhile either, and a pledge is still reported only once it is durable.

A write that takes over a minute counts as failed, as before, and its node leaves. That is the only bound on the sync time.

## Measured

In the cluster's simulator, from the loss of the leader until another takes writes. Each row is 64 runs: eight shapes, from one slow disk of three nodes
to eight of nine, with eight seeds each. Half have a fixed sync time, and half a random one from a fifth of it to all of it. The two columns' seeds differ.
Before, a run counted as stuck after 20 s and 20 syncs. `SLOW_DISK_SEEDS=8 cargo test -p hawser-cluster slow_disks -- --nocapture`

| A sync takes | Before: stuck | Before: worst | Now: median | Now: worst |
|---|---|---|---|---|
| 0.1 s | 0 | 1.5 s | 1.0 s | 1.5 s |
| 0.4 s | 0 | 4.2 s | 1.6 s | 2.8 s |
| 0.7 s | 0 | 13.7 s | 2.3 s | 5.2 s |
| 1 s | 8 | | 3.2 s | 5.6 s |
| 2 s | 31 | | 6.1 s | 10.5 s |
| 3.5 s | 47 | | 11.2 s | 20.6 s |
| 8 s | 63 | | 28 s | 48 s |
| 20 s | 63 | | 74 s | 115 s |
| 59 s | 63 | | 187 s | 296 s |

The nine ordinary failovers of `a_lost_leader_is_replaced_within_a_second_and_a_half` and the handover took the same times before and after, to the millisecond.
With one disk of five stuck for 50 s, and not needed, an election still takes under 2 s.

On real relays, with syncs of a second. Before is a release build, and now is a debug build on a busy machine.

| Relays, slow, lost | Stall before | First version | Now |
|---|---|---|---|
| 5, 1, 2 | 55 s | 7.4 s | 7.4 s |
| 4, 1, 1 | 38 s | 7.1 s | 7.1 s |
| 9, 3, 3 | 41 s | 7.2 s | 7.3 s |

## Under load, admission took the disk for a queue

With elections mended, three relays at 3,000 sends a second, one slow and one lost, still stalled for 44 s, against 58 s before. Commits took 1 to 2 s, and a gateway
[lets in what was logged in half a second](the-backlog-waits-on-the-phones.md). So its window shrank to its least, though the disk would have taken any amount in the same sync.

Beacons now give each voter's sync time, if that is over an election timeout. Every node works out the time that the fastest majority needs, which is zero unless each majority has a slow disk.
Its gateways add four of those to their half second.

| | Stall | Refusals |
|---|---|---|
| Elections only | 43.8 s | 151,000 |
| The window's time stretches | 16.0 s | 14,000 |
| **And so does its least size** | 7.8 s | 5,000 |

One run each, of debug builds. A repeat of the last stalled for **11.8 s**, over the goal of 10. It shared the machine with three other runs and more, and its
generator was 64 ms late at p99. In the second row, nothing was logged during the election, so the window fell to its least just as the lost relay's devices arrived, and they were told to wait for seconds.

**Cost.** A disk that is slow only because it is given too much is now given more, up to `cluster.uncommitted_kib` for each shard. That was not measured.

## What I got wrong

- The first version waited only while the replicas that were *not syncing* made no quorum. It mended the real runs. But with eight slow disks of nine, several replicas
  become candidates while the first is still syncing its term. Once they had synced they made a quorum with one voter, and stood again while the deciding votes were still
  being written. One run took eight syncs, and one had no leader after ten. Having finished a slow sync does not make a disk fast, hence the factor of four.
- A flag for *any* unfinished write would be simpler. Under load it is nearly always set as a leader is lost, so it would add a timeout to ordinary failovers. Not built.

## Seeing it

Beacons say whether a write was overdue in the last ten seconds. Status names those nodes, and `HawserDiskSlow` fires if it lasts.

`hawser-load` now breaks P2 if a member's send waits over 20 s on end while a majority is up. A fault's `stall_ms` could not serve: it includes time
without a majority, and the waits of devices that another member has yet to add. 10 s would fail cold starts that merely miss their goal on a busy machine.

**Tests.** `an_election_ends_when_syncs_take_about_a_timeout`, `an_election_ends_when_syncs_take_many_timeouts`, `an_election_ends_when_syncs_take_as_long_as_they_may`,
`a_slow_disk_that_no_quorum_needs_does_not_delay_an_election`, `status_names_the_slow_disk_and_no_cold_start`, `the_application_hears_of_a_slow_disk_only_while_every_majority_needs_it`,
`commits_that_are_late_whatever_the_load_do_not_shut_the_window` and `a_long_stall_fails_a_run_only_if_a_majority_was_up`.

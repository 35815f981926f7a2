# One late heartbeat throttled a shard for as long as its disk was slow

Bug: N230

Found by: [an independent check of the promises](../runs/checking-the-promises-of-0-2-0.md).

Open: While every majority needs a relay whose disk takes a second to sync, and round trips between relays pass 400 ms, a failover can make sends wait for up to 22 s, where the goal is 10; nothing is lost.

**How it showed.** Three real relays took 3,000 sends a second. One had syncs of a second, and another lost power. The elections ended in 5 s, yet sends stalled for 55.4 s
(seed 967751290, at a load of 59 to 199). Leaders had refused 150,000 requests as `uncommitted_log`. The same seed, given more processor time, stalled for 7.7 s, so it looked like the machine's fault. That was only the trigger.

**Cause.** Once a heartbeat takes 400 ms, a shard may have only as much uncommitted as it has lately committed in half a second. Here each commit took one to two seconds, so that window
shrank to its least. Each refusal renews the limit, and the window widens by only its own size for each 5 s without a queue. [Gateways had been mended](../decisions/elections-wait-for-disks.md) for the same fault, and leaders had not.

**Fix.** The half second, and the least window, stretch by three syncs of the slow disk that every majority needs. Without such a disk nothing changes. No other factor was tried.

**Measured.** With 410 ms between the two survivors every heartbeat is late, whatever the machine's load. These are single runs of optimised builds, with that seed.

| | Stall before | After | `uncommitted_log` before | After |
|---|---|---|---|---|
| 410 ms apart | 51.4 s | 10.8 s | 142,646 | 14,765 |

At the usual distances that seed then stalled for **10.25 s, which still misses the goal of 10 s.** The load was 132 to 163, and the phones were 166 ms late to read at p99.
Both shards had leaders 4.3 s after the loss was noticed, and no leader refused anything, so neither its window nor the followers' timing took part. Phones abandoned 759 dials.
At a lower load the seed stalled for 7.5 s with no dial abandoned, both with the gateways' window and without it (changes A and A + B below). So the rest is probably slow reconnection on a starved machine. That is not proved.

**What is left.** `load.sh slow-voter` adds churn to the run at 410 ms, and gives each relay one gateway, one worker and small snapshots. With the fix, seed 2492233 **stalled for 49.4 s**, and 9,755 sends waited over 20 s.
The phones were only 48 ms late to read. Gateways refused 28,728 requests as `messages_in_flight`, and leaders 42,075 as `uncommitted_log`. The eight longest waits began within about 2 s of the power loss.
At the usual distances the same run kept within the checker's 20 s, so it does take late heartbeats.

**The trace.** The long stalls begin when **the relay with the slow disk wins an election.** It hands the shard over a few seconds later, which takes a second election, and so more slow syncs.
The shards then settle 13 to 20 s after the loss is noticed, and not 7 s. The leader's window is too narrow for that backlog. In one run the leader applied about 2,400 entries a second for 15 s, with 3,000 sends a second offered.
It refused as many again, and went on refusing until the third relay was back. A refused sender waits up to 7.5 s, and has no better chance at its next try, so some lose every time.

Each figure is one run of `slow-voter`, optimised, at loads of about 20 to 150. The seed is 2492233, or 1015837765 where starred. Builds were not alternated.

| Change | Stall if the slow relay won | If the other won |
|---|---|---|
| None | 49.4 s, 52.9 s | |
| None, with archive caches of 256 MiB | 54.6 s | |
| A: distance beyond 150 ms does not count towards a late heartbeat | 51.8 s* | 22.0 s, 22.1 s |
| A + B: gateways refuse nothing while a slow disk is needed | 41.6 s | |
| A + C: the leader's window spans six syncs, and not three | 48.7 s*; 45.8 s and 37.4 s with seeds that were not recorded | 20.7 s |

None shows a gain that is worth its cost, so none was kept. They are in the history: A is `1dd4f84f`, B `155aecdd` and C `d45ee7f5`.
Two things are still to try: a relay with a slow disk could give way for longer before it stands, and a leader could favour senders that it has long refused, as gateways do. Why the slow relay wins was not traced.
By reading, `is_reluctant` holds only while a write has outlasted the election timeout, so between writes that relay is as eager as any.

**Wrong guesses.** Reads of the archive were not the cause: larger caches cut those that waited from 2,622 to 266, and the stall stayed. Nor were the gateways: without their window, leaders refused 82,942 requests.
Change A seemed to cut 53 s to 22 s with the same seed, until the logs showed that another relay had won. Leaders still came under their windows with it.

**Cost.** If a link is full while a slow disk is also needed, up to about two more syncs of the log can queue on it, in front of heartbeats. That was not measured.

**Test.** That window had a unit test. Without the stretch, 18,856 of the 30,000 messages that come 10 to 40 s after the heartbeat are refused.
`load.sh slow-voter` plays it on real relays, and fails.

## Narrowed

Both things that were still to try have been done, and the window and the test above have gone.

- **The slow relay gives way.** A replica stands only between writes, so it was never reluctant when it mattered. It now goes by how long its last write took. If its log is the longer it must still win,
  and it then keeps the shard: no leader hands over for speed or placement while every majority needs a slow disk.
- **Nobody is refused.** Messages [wait their turn at the leader](../decisions/one-limiter-for-each-resource.md).

Each row is one run of `SEED=2492233 audit/promises/load.sh BINARIES slow-voter`, optimised, on a shared machine at loads of 100 to 150. The first refused nothing.

| | Stall | Phones late to read, p99 |
|---|---|---|
| Those two changes | 21.5 s, which **fails** | 279 ms |
| A new leader's window starts at the shard's rate, and a wait of one commit pauses no sender | 18.3 s, which passes | 32 ms |
| At `9365c9cc`, with forwarding and the consensus thread | 19.2 s, which barely passes | 14 ms |

In the first, the other relay won both shards, 6 and 7 s after the loss. Of 194,000 sends, 6,062 waited over 10 s and 241 over 14 s. Among the ten longest were senders that were down to one message for each commit of 2.3 s,
hence the second change. Others were in groups whose members were changing, which takes several such commits; joins took up to 18 s. The later runs' tails were not traced.

**Tests.** `a_node_with_a_slow_disk_lets_another_win`, `no_leader_hands_over_while_every_majority_needs_a_slow_disk` and `commits_that_are_late_whatever_the_load_do_not_shut_the_window`.

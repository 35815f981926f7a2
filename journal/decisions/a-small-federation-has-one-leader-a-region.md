# A small federation has one leader a region, and routine items ride on other frames

## The problem

With collectors, `forty-light.toml` cost forty relays 8.0 million frames and 735 CPU-seconds, for 1,250 messages a second.
[An earlier attempt](one-leader-a-region-at-light-load.md) had gathered each region's shards on one node, and was left out because it failed on thin links.

## Where the frames go

These are from the load of `tests/cluster/relay_load.rs`, with seed 1, for one virtual second. [A patch](../tried/count-frames-by-kind.patch) counts each frame under the first of these kinds that it has.
The light load is 1,250 messages a second on a pulse of 10 ms, and the peak 150,000 on one of 40. Neither has relays' reports. Figures are thousands of frames a second, among forty nodes.

| Kind | Light: before | Lazy answers alone | Gathered alone | Both | Peak: before | Lazy answers |
|---|---|---|---|---|---|---|
| Questions and offers | 20.1 | 20.2 | 6.9 | 7.0 | 8.9 | 8.8 |
| Witnesses | 15.4 | 15.5 | 8.6 | 8.7 | 18.6 | 18.9 |
| Payloads passed on | 10.2 | 10.1 | 6.7 | 6.7 | 28.8 | 28.7 |
| Commit notices | 21.6 | 21.6 | 10.3 | 10.4 | 30.8 | 30.9 |
| Appends | 28.2 | 28.4 | 9.6 | 9.8 | 14.1 | 14.0 |
| Acknowledgements | 27.0 | 27.4 | 10.7 | 10.8 | 23.8 | 23.7 |
| Answers to questions | 19.5 | 10.2 | 6.9 | 3.5 | 7.7 | 5.0 |
| Posts | 1.1 | 0.9 | 0.9 | 0.8 | 23.1 | 22.1 |
| Heartbeats | 14.0 | 13.5 | 15.1 | 15.0 | 12.6 | 12.4 |
| **All** | **157** | **148** | **76** | **73** | **168** | **165** |

**The fewest.** A leader's pulse needs 23 questions, as many witnesses, 11 distant answers, 12 payloads, 13 appends, 26 acknowledgements and 39 commit notices, which is 147. Each is on the way to a commit or to a delivery, so putting it off costs that time.
Three leaders and the heartbeats then make 59,000 a second. We are at 73,000, mostly because one leader's shards do not all commit in the same half millisecond.

**Most processor time is spent on frames.** In `perf` on five of forty real relays, the consensus thread had 68% of the samples, the node's 16% and the log's 7%. That was at a load average of 240, with few phones.
Of consensus, 29% was the kernel, and no function of ours had over 5%. That one counts a quorum of confirmations.

## What was built

- **Each region's shards have [one leader](../../crates/cluster/src/gathering.rs)** if there are over twelve nodes and under 100,000 enrolled devices. They fail over together, to one node. `nodes_per_leader = 1` turns it off.
  Nine relays already have one leader a region, and have led over four times as many devices at the peak.
- **A neighbour's answer waits for a frame that goes anyway,** for up to half of the round trip to the collector. Its leader cannot have a quorum before all of that has passed.
- **Reports of load and space are *bulletins*.** They ride on any frame, and do not wake the node's thread. By arithmetic that saves forty relays 7,800 frames a second, and each up to 195 wake-ups. It was not measured alone.

**Gathering does nothing for a full-size federation.** Its fifteen leaders are needed, and it has the other two gains only.

## On real relays

These are three alternating runs of `forty-light.toml` over WebSocket, on 32 quiet cores, with the phones' habits off. Every promise held. The new build has collectors and the round's other changes too.

| | `f1688e7b` | `6e5fe434` |
|---|---|---|
| Excess p50, ms | 103, 104, 100 | 21.8, 20.5, 21.0 |
| Excess p99, ms | 203, 151, 157 | 43.7, 34.2, 34.4 |
| Relays' CPU, s | 703, 718, 718 | 554, 517, 533 |
| Frames, millions | 6.99, 7.11, 7.08 | 3.11, 3.13, 3.13 |

That is 0.44 of the frames and 0.75 of the processor time, or 0.79 in the worst pair. The busiest node sent 11 times the mean.

**Long round trips** were measured in virtual time, by `every_home_has_little_excess_at_round_trips_of_up_to_300_ms`. Nine nodes had round trips of 190, 250 and 300 ms, of 10, 290 and 300, or of 300 alone, and up to 1 ms of jitter.
From every home, the excess from proposing to applying was 4.2 to 4.3 ms at the median, and at most 6.5. The wait for the pulse and the last hop come on top.
Real relays were tried only at a load average of 75 to 270, where the median was 117 to 166 ms and the phones themselves were up to 170 ms late. That shows nothing either way.

**Nine relays gain little.** Lazy answers and bulletins save them under a tenth of their frames, by arithmetic, and harbor-day was not timed with these.
With few phones and 2,000 messages a second, their time was 53% consensus, 16% the node's thread, 16% the log's and 15% gateways. No function of ours had over 1% of consensus, so there is no quick cut there.

## When to gather

| Rule | Result |
|---|---|
| While the traffic is light, as in the earlier attempt | Not built again. Every surge would begin with 33 hand-overs, and a quiet minute before the peak would undo them. |
| While the population is small | Kept. It changes once in a federation's life. |
| Unless a leader's link is full at three heartbeats in a row | On thin links it never spread. Forwarders relieved the link within two, and three seconds later it filled again: excess p99 was 98 ms. |
| The same at two | Kept. With every link at four fifths of what a sole leader sent, all nodes served throughout. Excess p99 was then 7 ms with entries of 600 bytes, and 255 ms with 40. A cluster that had never gathered had 9 and 252. |

Forty real relays on a host at a load average of 230 ended up spread, and we infer that they took its delays for full links. So a leader now allows for four times its neighbours' usual delay, as well as for its own late timers.

## What it costs

- A sole leader sends about 13 times the mean node's bytes at this load, where one of fifteen sent 7 times. Its packets are fewer: 22,400 a second in and out, against 26,300.
- Its death stalls a third of the groups and not a fifteenth, for no longer.
- It also codes all of its region's history, so coding afresh takes five times as long, for at most a twentieth of the full size's data. `hawser size` allows for both.
- `replication.toml` has few devices, so it no longer shows how the peak's fifteen leaders share the sending. It was not run again.
- A link that is full once keeps the shards spread for ten minutes.
- A relay's report is up to a heartbeat older, and an idle node reads it at its next tick.

## A bug that the new timing found

`a_new_leader_does_not_wait_for_a_slow_disk_before_feeding_its_devices` stalled a send for 1.9 s at a hand-over. We read it so: the heir's request for votes overtook the old leader's last entries, which a distant follower then dropped.
That follower rejected the heir's first append, and Raft probed it, which waits for its sync. A leader now streams from the place that the rejection names, if its own log has that and little lies beyond.

## Weighed and not built

| Idea | Why not |
|---|---|
| Commit notices ride on the next pulse | It adds half a pulse to every delivery. |
| They go through the collector | That adds a hop, and merges frames only if several leaders' commits wait for each other. |
| The collector tells the leader of its quorum, in place of distant answers | It saves 10 frames of 147, and adds a hop before the leader's own region can sync. |
| Bypassed regions acknowledge with their heartbeats | It saves about 3%, and they are the fallback when the nearer region falters. |
| Heartbeats on the wall clock, like the pulse | It would merge a node's 390 arrivals a second into 30 wake-ups. But the bursts would show as queues in every measure of delay. |
| A tick that grows with the pulse | At the peak a leader sends twice the commit notices and witnesses that it needs, as its shards finish apart. But heartbeats would wait too, and 4 ms of that counts as a crowded link. |
| Remembering that a reservation is not yet confirmed | It is at most 5% of the consensus thread, and would hide the planted mistake `acks-clear`. |

## A wrong guess

**That these frames are what the peak runs out of.** On forty machines at the peak, the mean relay sent its peers 4,000 frames a second, and its devices 34,000 packets. Slow relays handed their shards over, so that 26 nodes led during those two minutes, and not 15.

## A bug that bulletins made

The reports had also been what timed the node's thread in a quiet cluster. Once they no longer woke it, a leader whose thread had hung was not noticed, and `a_relay_with_a_hung_thread_gives_up_its_shards_and_its_devices_and_recovers` failed.
A bulletin now wakes a node that has had nothing urgent for 100 ms. The figures above are from before that, which adds at most ten wake-ups a second.

# Lateness shrinks a reader's demand

## The problem

When 19 of 40 relays were lost at the peak, the log fell from 151,000 records a second to 12,000. Three faults made a chain.
Reads that were late were repeated in dearer ways ([XP1](../bugs/xp1-a-crowd-of-readers-collapses-a-sound-cluster.md)), half of all reads missed their keeper ([XP2](../bugs/xp2-lost-keepers-multiply-every-read.md)), and the slowest voter spent its link on them ([XP3](../bugs/xp3-reads-starve-the-log-on-the-slowest-voter.md)).

## The rules

| Rule | Where |
|---|---|
| All transfers share one window, in bytes on the wire. It aims at 200 ms of queueing beyond each holder's least round trip | [`window.rs`](../../crates/archive/src/transfer/window.rs) |
| A request is lost only if a much later one has been answered. An empty request serves as that probe. A silent holder is sent only probes | [`source.rs`](../../crates/archive/src/transfer/source.rs) |
| Fetches choose their holders only when the window has room. Urgent reads go first, and reading ahead last. What nobody wants is withdrawn | [`fetch.rs`](../../crates/archive/src/read/fetch.rs) |
| Keepers of every region come before any fragment. A dearer way is taken only if the holder is down or silent, lacks the bytes, or has refused while the reader has room to spare | [`search.rs`](../../crates/archive/src/read/search.rs) |
| While heartbeats queue on a node's link for over 80 ms, or as little as 15 ms if the log is late, it serves and asks for less. History keeps an eighth of the log's bytes | [`pace.rs`](../../crates/archive/src/pace.rs) |
| Requests wait at the holder, and not on its link. One that would wait for 0.8 s is refused as busy | [`server.rs`](../../crates/archive/src/replica/server.rs) |

The history thread and the node's thread each run this code, with a window of their own. So it also covers files, trees, Welcomes, repairs and refills. Snapshots and the log's own catching up [already had such a window](followers-fetch.md).

No format changed. A probe is a `Get` of no bytes, and "busy" is `Unreadable` with one byte after it, which 0.2.0 ignores and so asks another node.

## Attacks on the design, before it was built

- **"A node whose log is late serves less" misses the node that matters.** With a bare majority the commit waits for the slowest voter, so that voter is never behind it. Every node sees late commits, and only one should yield. So the signal is the queue on the node's own link, and lateness only tightens the target.
- **A window alone cannot protect a holder.** Twenty readers with one piece each already fill a thin link. The holder must keep the requests off it.
- **"Busy" must not always mean "decode".** When all holders are busy, that would multiply every read by 16. It is taken up only with room that would be idle, or after eight refusals, and never while a quarter of the holders are slow.
- **History must not yield to nothing.** A device cannot send until it has read its group, and a queue may be the log's own. Hence the floor, and a target above that of live writes.
- **A message to withdraw a request was not needed.** At most one window is on its way, and a holder keeps nothing for over 0.8 s.

## Wrong guesses

- **An opening window of 1 MB, and then of 512 kB.** On the simulator's links of 400 kB/s the first burst held up heartbeats until nodes took each other for down. The fetches in flight went to decoding, which kept the links full for 25 s, and the crowd took 59 s.
  It is now 128 kB, and a fetch that has yet to ask for anything begins again when a holder returns. With the next change, a crowd of three quarters the bytes took 17 s.
- **That a holder's least round trip is its distance.** One that was first asked during the crowd had a least of 600 ms, and the window never shrank. It is now capped by the heartbeats' distance to the farthest node.
- **That the delay within the region would do.** A region with two survivors has no median, so its nodes saw no queue. What most peers' round trips share now counts too.
- **That a limit in proportion to the delay would settle.** In the model it swung, used 87% of the room and queued for 303 ms. With a term for the delay's growth it uses 97%, at 235 ms.
- **That 15 ms is always a queue.** On a machine with five runnable threads to a core, the log was late and heartbeats took 20 to 80 ms more for no fault of any link. One region's relays sat at the floor with their links three quarters idle, and a reply took 43 s.
  The tighter target is now at least twice the delay that remains while history is idle.
- **That deposits of files belong under the window.** A leader keeps a new fragment only until enough nodes have theirs. Followers that asked late missed 60 of 360, and repairing those sent three times the stored bytes. They are asked for at once, as before.
- **That any later answer shows a loss.** Requests that leave together may be answered in any order, and a thin link draws that out to seconds: 43 MiB were sent for 24. The later request must be later by a quarter of a second.

## A busy processor is not a full link

On optimised programs the correction above was not enough. With seven runnable threads to a core, heartbeats' round trips were 50 to 150 ms late. One region's relays sat at the floor for 40 s with their links a tenth full.

- **The signal is now what all round trips share:** the least over the peers of the latest, or the region's median of each peer's least of four. A queue delays every heartbeat, and a processor only some.
- **A longer route is not a queue either.** The load generator adds the wide area's delay after the start, and the base round trip takes minutes to follow. In the smallest region over three quarters of the peers are distant, so the lower quartile showed 60 ms on an idle link.

| Median and 90th percentile in one traced run of XP3, in ms | The old signal | Least of four, by the old quartile | Least over the peers |
|---|---|---|---|
| The thin link, during the reads | 248; 744 | 177; 294 | 148; 280 |
| Its region's other relays, before any read | 60; 74 | 56; 64 | 0; 10 |
| The other regions' relays, with links a third full | 42; 84 | 2; 30 | 0; 18 |

The middle column was tried first. It lags by four heartbeats, so the thin link's limit overshot tenfold.

- **The delay that remains while history is idle counts as none.** It used only to raise the target, so the limit climbed back from the floor at 2.5% a tick, which took 30 s. The unit test had shown that, and had been given 600 ticks in place of 300. It has 300 again, with both of its assertions.

Two more faults showed on many machines: [XP8](../bugs/xp8-a-relay-that-served-much-history-could-read-none.md) and [XP9](../bugs/xp9-a-sends-small-read-waited-behind-open-backlogs.md).

## Measured

Each figure is one run, of a debug build on a shared machine with two to five runnable threads to a core. All are from before the last of the corrections above.

| | `598afa08` | With these rules |
|---|---|---|
| XP1's crowd | Not cleared in 150 s, with 841 of 1,757 sends acknowledged | 52 s, with all acknowledged |
| XP3's mean wait for a quorum, in the worst ten seconds | 23 s, as reported | 0.6 s. With the keepers refilled it was 1.3 s, in a run that had 1.8 s before any read |
| YA3's eight photos | None in 179 s, as reported | All in 51 s, with 33 MiB sent for 32 |
| YA4's twelve downloads | At most five in 121 s, as reported | All in 26 s |
| XP2's wide-area bytes for each of history | 2.2, as reported | 0.74 |

### With the corrections for a busy processor

Each figure is one run, before relays kept [home copies](history-crosses-once.md). In brackets is the load average, on 32 cores. `ed4e775d` was optimised, and the later builds were not.

| | `ed4e775d` | Later |
|---|---|---|
| XP1's crowd | 58 s (140) | 50 s (170) |
| XP2's slowest reply | 62 s (200), 50 s (80); refilled, 36 s (300) | 7.1 s (115), with the first two changes and XP9's |
| XP3's wait for a quorum | 1.3 s (200); refilled, 34 s (300) | Before [XP10](../bugs/xp10-a-slow-leader-gave-up-each-hand-over.md)'s fix 1.3 and 26 s; refilled, 0.5 and 19 s. After it, 6.1 and 5.2 s (350) |

In the last two runs every relay's consensus thread was 0.1 to 0.7 s late, and a quorum took 2 s before any read. In the one that was traced, the thin relay kept all 14 shards of its region, as [a starved relay does](../bugs/ka26-a-relay-that-is-starved-of-processor-keeps-its.md).

| Useful work, by [`larger_crowds.py`](../../audit/bugs/peak/larger_crowds.py) | XP1's crowd | Four times that |
|---|---|---|
| WebSocket | 6.66 MB/s | 6.59 MB/s. Its slowest reply took 50 s |
| QUIC | 6.05 MB/s | Not run to its end |
| Through edges | 17.6 MB/s | Not run to its end |

The simulator's crowds of 120, 240, 400 and 800 got 2.78, 2.95, 3.09 and 3.13 MB/s at `ed4e775d`. So the 68% that a crowd of 400 once had did not repeat.

**Packets.** A request and an answer's header are about 70 bytes together, beside a run of 3 to 10 kB, so there were few bytes to save. But a relay with twelve neighbours wrote to each up to 250 times a second. All its small writes together are now held to 500 a second, after a burst of 100.
That adds up to 24 ms each way on such a relay. The saving is counted, and was not measured.

Not measured: twice the crowd, an uncontended backlog or `hawser-load catch-up` against `598afa08`, and a cluster of both releases under a crowd.

## At the full peak

These are counted, and were not run on many machines.

- **The window.** 100 MB/s over 150 ms needs 15 MB in flight. The most is 64 MiB, in 16,384 fetches. In the unit test's model it carries 95% of that rate within two seconds.
- **With 19 of 40 lost,** 53% of reads have a keeper in their region, 37% have one in another, and 11% have none. Half of those are decoded from 16 rows. So a byte of history costs 1.75 between relays, and nearly half of that is decoding.
- **The refill** of a real 16 hours is 110 GB for each survivor, which takes 1.8 hours at 16 MiB/s. The segments with no keeper in any region are 22% of it, and go first. So reads cost 1.0 again after 25 minutes, though 40% or so still cross the wide area until the end.
- **A voter whose link is full** keeps 6 MB/s of history each way, beside the log's 47.

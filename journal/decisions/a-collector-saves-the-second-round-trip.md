# A collector saves the second round trip

**The problem.** A batch waits until [a quorum has confirmed its leader](a-majority-confirms-each-batch.md), and was only then sent. That took harbor-day's excess p99 from 18 to 103 ms, and [on an even list](a-quorum-confirms-every-entry.md) every entry paid it.
We had written that the round trip could not be saved without trusting a clock. That was wrong: it assumed that only the leader may judge the quorum.

**The design.** The entry crosses the wide area beside the question. The voters of both regions witness to one node there, which passes the entry on once it has a quorum. [The guide](../../docs/consensus.md#in-one-round-trip) has the rules and the argument.

**Who is told.** Both designs were built. These are from `cargo run --release -p hawser-cluster --example round_trips`: three leaders, an entry from each every 10 ms, and round trips of 70, 80 and 150 ms.
The excess is from proposing to applying, over every node. The costs are the whole cluster's, for each pulse. Each figure is the worst of seeds 1 to 3. The first design is the same build with no offers.

| Nodes | Case | Design | Excess p50, ms | p99 | Frames | kB | Syncs |
|---|---|---|---|---|---|---|---|
| 9 | Quiet | Two round trips | 72.2 | 82.6 | 77 | 10 | 10 |
| 9 | Quiet | Every writer | 2.6 | 3.8 | 119 | 12 | 18 |
| 9 | Quiet | **Collector** | 2.6 | 3.9 | 103 | 11 | 18 |
| 9 | Jitter | Two round trips | 99.3 | 113.3 | 90 | 11 | 12 |
| 9 | Jitter | Every writer | 26.2 | 33.5 | 140 | 13 | 20 |
| 9 | Jitter | **Collector** | 27.5 | 34.6 | 115 | 12 | 19 |
| 9 | Thin | Two round trips | 77.5 | 88.5 | 78 | 18 | 10 |
| 9 | Thin | Every writer | 7.8 | 10.0 | 122 | 19 | 18 |
| 9 | Thin | **Collector** | 7.8 | 10.7 | 104 | 18 | 18 |
| 40 | Quiet | Two round trips | 72.1 | 82.4 | 498 | 58 | 48 |
| 40 | Quiet | Every writer | 2.7 | 3.7 | 1453 | 93 | 81 |
| 40 | Quiet | **Collector** | 2.8 | 3.8 | 646 | 62 | 81 |
| 40 | Jitter | Two round trips | 98.2 | 111.7 | 608 | 62 | 52 |
| 40 | Jitter | Every writer | 27.4 | 32.6 | 1755 | 106 | 90 |
| 40 | Jitter | **Collector** | 28.9 | 34.3 | 724 | 65 | 87 |
| 40 | Thin | Two round trips | 75.8 | 86.6 | 499 | 92 | 48 |
| 40 | Thin | Every writer | 6.5 | 8.9 | 1493 | 129 | 81 |
| 40 | Thin | **Collector** | 6.7 | 10.3 | 656 | 97 | 81 |

*Jitter* adds up to 8 ms to every frame. *Thin* gives each node a slow interface, of 1.5 MB/s among nine and 6.7 among forty. Telling every writer saves one local hop, and its frames grow with the square of a region.
So the collector was kept. The other is the commit "Let distant voters log an entry as soon as they know of its quorum".

The collector costs about 30% more frames and 70% more syncs than two round trips did. Both the leader's region and the nearest one now sync the moment that an entry comes, where one of them used to wait for company.

| Question | What was tried | Choice |
|---|---|---|
| Which regions get an offer? | Those of the nearest quorum, by each voter's recent peak round trip. By arithmetic, one late voter then brings in the third region, and a commit takes the triangle's 150 ms. Not built. | One region if it will do, by least round trips and slow syncs, with a margin against changing. |
| How does an offer name the voters? | Every id. That was 280 bytes on forty nodes, and took a test's crossings from under 3.5 to 3.53. | A checksum, which the collector looks up in its own log. |
| What if the collector has stalled? | Leave it to the followers, which ask the standby and then the leader. With one of forty nodes paused, p99 was 21 ms over the logging, against a limit of 10. | The collector is always asked to confirm. If it is late, the leader sends the logged entry to the standby. |
| How late is that? | 3 ms beyond its peak round trip. While a region caught up, the needless copies took its crossings to 1.71, against a limit of 1.6. | Three times its recent queueing more, and never while the leader's own link is crowded. |
| How many voters are asked? | A bare quorum, or a spare for every 16 or 8. On forty nodes under jitter, p99 was 35.1, 34.3 and 33.8 ms, and quiet frames 622, 646 and 662. | One for every 16. A voter that pauses then holds up nothing. |
| Does the leader's append clear an offer? | A sketch did so. But the append may be a resumed leader's original's. | Its word does, which names the checksum. |
| When do far regions sync? | Judge by their own commit times, as before. Entries now come with their commits, so there was nothing to time. | The leader's heartbeat says that it does without them. |

**Two things that it broke.** A leader used to halt if a voter's log was longer than its own, which stopped some resumed leaders on odd lists. That is now usual, so the voter checks those entries against the question's checksums instead.
And a node of a deaf leader's region hoped to win on the short logs of the deaf, who never vote. It kept its turn from the nodes that could win: with slow disks, 4 of 8 failovers took over 10 s, against 7. Deaf nodes' reports now count for nothing.

**On real relays.** These are three alternating runs of harbor-day over WebSocket, on 32 quiet cores, against release f1688e7b. The build had the day's other changes too.

| | Excess p50, ms | p99 | Join p50, ms | Longest removal, ms | Relays' CPU, s | Frames, millions |
|---|---|---|---|---|---|---|
| Before | 86, 83, 82 | 110, 101, 101 | 900, 870, 864 | 423, 386, 595 | 393, 353, 344 | 1.14, 1.20, 1.20 |
| Collectors | 12, 11, 11 | 29, 24, 34 | 725, 716, 726 | 343, 345, 341 | 401, 377, 393 | 1.37, 1.39, 1.39 |

That missed 25 ms at p99 in two runs of three. One cause was then found in the simulator. A leader takes 4 ms of delay for a crowded link, and paced its entries for the next second, which kept the delay alive.
After 300 ms of jitter, p99 in a later second was 47 ms. Offered entries are now neither paced nor asked about late, and the most is under 10 ms. That came after these runs.

**On full links it makes no offers.** With offers, `hawser-sim overload links 10 --seconds 5` carried 112 to 116% of its capacity, against about 111. But with 6 of 12 seeds some node stopped serving, for up to 20 s, and without offers with none of 5.
In the one that was traced, that was the region which two of the three leaders do not wait for. We infer that its forwarders' queues, which no window sees, overflow at the higher rate. So a leader with a full link and 32 KiB uncommitted takes two round trips.
Admission control that saw those queues would be the better fix.

**What is left.** If a quorum needs two distant regions, a commit takes half the sum of the three round trips. No writer can know of the quorum sooner, so that stays above the floor of one round trip to the farther.
A region that is newly counted on lacks the entries in flight, so those take two round trips.

**Tests.** `scenarios/round_trips.rs` holds every home to 10 ms of excess, in eight layouts. `scenarios/collectors.rs` checks each write under cut-off, paused and resumed leaders and collectors. `scripts/cluster-mutants` plants eleven mistakes, and each fails one of those.

# A stall is not a full link

## The problem

[At the peak](../runs/where-the-time-goes.md) a quorum took 151 to 213 ms, and [111 with edges](../runs/the-peak-with-collectors-and-edges.md), for a distance of 75. The same tables gave 35 ms for the pulse and 42 for the way to the leader.
[Nine relays' counters](../runs/the-worst-morning-on-many-machines.md) showed what those figures are.

| Wait | What it was |
|---|---|
| The way to the leader | Mostly distance, and not messages'. The stage also timed lookups, which go to every region, and the median relay leads nothing. On the three leaders it was 7 to 20 ms while links had room. It now times only messages. |
| The pulse | The stage times a batch's *oldest* entry, so the mean message waits half of it. The period was 20 to 40 ms on links that were 40% busy, because stalled machines made commits late. |
| A quorum | In 10 of 516 samples, a leader's heartbeats had been 20 ms late. Each such heartbeat stopped its offers for 3 s, as 32 KiB is always uncommitted at that load. Leaders whose hosts withheld about three cores then took 166 to 187 ms, and 280 to 350 with a distance of 150. **In no sample did a message wait for room in a log,** so there was no overload to guard against. |

## The choice

1. **A leader stops its offers only if messages have waited for its window in the last 5 s,** and its link is full. Otherwise quicker commits let nothing more in.
2. **A large entry goes [ahead](../../crates/cluster/src/replica/ahead.rs) to the leader's own region,** and waits there in memory. That region's forwarder is then on no commit's path. It is an offer that names no voters, so 0.2.0's relays take it as they are.
3. **Late commits double the pulse at 10, 20 and 40 ms,** where it was 7, 13 and 27. Late deliveries count as before.

## Measured in the simulator

`cargo run --release -p hawser-cluster --example replication -- 25000 1872 PULSE_MS 3 SEED edges alone` gives forty real cores the peak's 47 MB/s. Hosts withhold 6, 12 or 25% of each node's time and of its link's, in stalls with a long tail.
Devices bring a link to about 52% with *edges*, and to 83% *alone*. **Those figures are guesses.** They gave quorums of 100 and 159 ms where the VMs had 111 and 164. TCP, processor time and the pulse's own adapting are not modelled.

Each figure is the mean of seeds 1 to 4, with the worst in brackets, and every design meets the same stalls. The excess is from a message's first node until any node applies it. Packets are a node's, in and out.

| | Design | Pulse | Quorum, ms | Excess p50 | Excess p99 | Packets a second |
|---|---|---|---|---|---|---|
| Edges | Before | 40 | 100 (104) | 53 (54) | 183 (190) | 7,500 |
| | 1 | 40 | 99 (100) | 52 (53) | 179 (188) | 7,500 |
| | 1 and 2 | 40 | 97 (98) | 51 (52) | 174 (181) | 7,100 |
| | | 20 | **95** (97) | 35 (36) | 157 (170) | 8,800 |
| | | 10 | 98 (100) | 30 (32) | 165 (176) | 13,400 |
| Alone | Before, with 23% not offered | 40 | 159 (170) | 119 (130) | 479 (694) | 7,600 |
| | 1 | 40 | 142 (147) | 106 (113) | 466 (708) | 7,800 |
| | 1 and 2 | 40 | **135** (141) | 97 (102) | 476 (711) | 7,400 |
| | | 20 | 150 (160) | 104 (113) | 468 (680) | 9,300 |
| | | 10 | 212 (226) | 183 (197) | 558 (775) | 12,800 |

So a shorter pulse pays where commits are about 20 ms late, and harms where they are 60. The third rule's figures come from that. **None of this moves the p99 without edges,** which is single long stalls.

## On real relays

**No run on one machine has shown a gain.** `QUEUE_MS=100 scripts/peak-rig --slow --stalls 0.15` played 500 and then 1,400 sends a second, over WebSocket on 32 cores, three times each in turn. Its links have a tenth of a VM's packets, so a pulse is dear there.

| At 500 a second | Quorum, ms | Wait p50, ms, with distance |
|---|---|---|
| Before | 116, 115, 114 | 168, 170, 166 |
| With a pulse that doubles at 20, 40 and 80 ms | **128, 133, 132** | **191, 186, 197** |
| *On a machine that ran two rigs and harbor-day at once* | | |
| Before | 102, 111, 104 | 158, 160, 160 |
| The second rule alone | 112, 123, 101 | 170, 181, 156 |
| The first two | 106, 106, 104 | 162, 163, 160 |
| All three, as kept | 108, 106, 110 | 161, 160, 172 |

So the later doubling was dropped. At 1,400 a second the links were full, and the first pair's quorums were 239, 175 and 206 ms before, and 221, 224 and 263 after, with median waits of 0.44 to 0.54 s and 0.54 to 0.70.
**That loss is not traced to one rule,** as the shared machine had no processor left in that step. Offers cost about 30% more frames, which may matter on such links.

On forty VMs with edges, at the peak alone, leaders whose node threads were under 75% busy had quorums of 96 to 111 ms, and a pulse of 14 to 21. Those that were over 80% busy had 110 to 178, as the stage includes that thread's lag.
Heartbeats waited about a millisecond at most, so there it is [the node's thread](../bugs/xp30-a-saturated-leader-keeps-its-shards.md) that binds, and not the link. That build had other changes too.

## Tried, and left out

These are in [a patch](../tried/quorum-variants.patch) against `ed4e775d`. Most are one seed, with devices taking a twentieth more of the link, where the quorum was 99 and 164 ms.

| Idea | Result |
|---|---|
| Offers at all times | In `hawser-sim overload links 10 --seconds 5`, a node fell out of touch with 1 seed of 8. |
| No hold of 5 s in the first rule | The queue empties while senders pause, so offers came and went. The least goodput was 90 to 105%, against 92 to 110 before. |
| Going ahead to the third region too | 1 ms less, over four seeds. Its clearances took a test's crossings to 3.52, against a limit of 3.5. |
| Only the promptest six collect; or only sound machines, known in advance | 99 and 169 ms; 98 and 167. |
| Asking all 27 voters of two regions, and never all forty | 98 and 167 ms, for 2 to 5% fewer packets. |
| Forwarded messages wait 2 ms for company, and not 10 | 2 ms less at the median with edges, and 4 more alone, for 5% more packets. |
| Leaders have a tenth or a fifth fewer devices | 153 and 155 ms alone, under other stalls. The others take those devices, and their gateways are where [that p99 is made](../runs/where-the-time-goes.md#over-websocket). So leaders keep their share. Every node forwards and collects in turn, so none can be spared for that. |
| Six leaders, with under half of the usual devices | 140 ms alone, and a fifth fewer packets. Each would gate 25,000 messages a second on a thread that is 56% busy already. |

## Wrong guesses

- **That TCP's window shrinks between a collector's turns.** Real CUBIC, over a tunnel with a round trip of 70 ms and packets of 1,500 bytes, carried 90 kB about every 350 ms beside a small frame every 20 ms.
  A burst took 42 ms on average and 52 at most, and 41 and 49 with `net.ipv4.tcp_slow_start_after_idle` off. With large packets and 1% of them lost, small frames took 126 ms at p99.
- **That all leaders' bursts make their own queue.** Halving the pulse halves them, and took only 2 ms off the quorum.

## What stands in the way

- **Without edges, the link.** A commit passes through eight links' queues, one after another.
- **A leader on a starved machine.** With every leader on a sound one, one seed's p99 was 125 ms for 171 with edges, under other stalls. But machines changed places within a minute, a hand-over stalls its shard for about four round trips,
  and [moving leaders for less than plain slowness did harm](../runs/the-peak-after-the-redesigns.md#c-and-d-two-cures-that-did-harm). It was not built.
- **Frames.** At a pulse of 40 ms a node receives about 3,400 a second. Commit notices, payloads and acknowledgements are about 550 each, witnesses, appends and lone heartbeats about 350, and questions and forwarded messages 250. No kind is over a sixth.
- **Admission control still does not see forwarders' queues.** At ten times the links' capacity, a node falls out of touch with 5 seeds of 64, for up to 11 s. Before, it did with 3, for as long. Goodput is 113% either way.

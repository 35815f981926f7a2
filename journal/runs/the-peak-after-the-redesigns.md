# The peak, after the redesigns

**The question for 100 machines.** Nine VMs showed [what one relay's link carries](../decisions/the-write-limit.md), and the simulator showed what forwarding saves. Neither shows whether forty real relays can
take the whole log and their devices together, or which stage then decides the p99.

**The answer.** They log nearly all of the peak as it comes, and lose nothing. But excess p99 is 22 s, against 1 s. The links still bind, and a relay that falls behind on one shard still sends all its devices to the others.

## Method

Forty relays and 64 load machines, each an eight-core VM on a shared host, with default settings and no link-time optimisation. Each row is one run. B and C had the same VMs, and the others each had new ones,
so a small difference between rows means nothing. Every machine ran `scripts/record-machine`, `ss -ti` on peers' sockets, and 8 s of `perf`. A run with a verdict cost about 170 core-hours, of which set-up was a third.

A was `peak-short.toml` with 30 s at a third of its rate first, and a drain of 20 s. The rest were that file as it is. C and D were stopped once their relays' counters had answered the question.

| Run | Commit | What was new | Excess p50 | p99 | Removals p99 | Times that a relay stalled | Verdict |
|---|---|---|---|---|---|---|---|
| A | `6ea65c63` | Forwarding, the consensus thread, batched applying, the first write limit | 2.2 s | 53 s | Never | 216 | None: behind when the drain ended |
| B | `29bccd64` | Queues at leaders, the regional signal, quieter stalls, Busy under any limit | 0.98 s | 38 s | 25 s | 66 | Every promise held |
| C | `d9ae482c` | Targets of delay that grow with a relay's lag, and 10 s of quiet for one that is behind, not 3 | | | | 91 in about 100 s | Stopped |
| D | `97c91bf3` | Not C's targets. Three fixes for held writes. Congested relays stop leading | | | | About 115 | Stopped |
| E | `d0c79e31` | Not D's last change. Forwarding to followers up to 4 s behind | 1.13 s | **22 s** | 12 s | 78 | Every promise held |

In B and E the phones were 6 and 7 ms late to act at p99, but 200 and 313 ms late to read. So these load machines could not show a p99 of 100 ms.

## A: the write limit could not see the queue

At 50,000 sends a second, 34 to 47% of deliveries were over 100 ms late, where release 0.1.0 had 74%. Gateways held records for 1 ms. The time went on the way to the leader (23 ms) and to a majority (116 ms, for a distance of 70 to 80).

Three seconds after the step to 150,000, relays began to stall. A saturated VM delayed only its *heavy* flows, which are those to its own region: 300 to 700 ms, while the quickest eighth of its heartbeats took 4 ms more than usual.
So it went on writing 40,000 times a second. Its neighbours fell behind, stopped serving and sent their devices away. Each relay then took 1,500 to 2,500 dials a second, and wrote 9,000 times. About 110,000 sends a second were logged.

So the limit now also follows the median round trip inside the region, with a target of 50 ms. The outward target went from 4 to 6 ms, as the log's own bursts gave a mean of 4. The floor went from 1.5 writes a connection to 0.5.
A relay under a limit keeps quiet about a stall for 3 s, or 10 s if it is only behind, and then has its devices leave over 30 s. It always tells them to allow a second more. **That makes failover slower at the peak,** which was not measured.

## B: the waits were on the phones

Hardly anything was refused, and gateways held records for 0.3 s on average and 2.5 s at worst. Yet p99 grew steadily from 6 s to 50 s, and relays logged 144,000 a second of the 150,000. We found three causes by reading, and fixed them together in `290409cb`.

- A sender whose record was 600 ms overdue kept only eight messages in flight, although its relay had said that it was holding records. A busy sender then fell behind for good.
- A session with over 12 KiB of gathered records moved to the lane for large frames, which has a tenth of the limit.
- A Turn waited behind the limit while its lease ran.

B and E differ by those and by one other change, and had different VMs. So the fall from 38 s to 22 s cannot be divided among them.

## C and D: two cures that did harm

Relays fell into two kinds. About ten wrote 50,000 times a second, and about eight sat at the floor and wrote 6,000.

**We took that for LEDBAT's unfairness,** and let a relay's targets grow with its lag. In C the same VMs sat at the floor, and relays stalled more often. Their links queued at about 170 MB/s whatever they wrote to devices.

**So in D such a relay stopped leading and forwarding** for a minute. Relays did that 36 times. Their work overloaded those that took it: one came to lead nine shards, and another sent its peers 151 MB/s. There is no spare room to move the log into.

## E: what binds now

- **Bytes.** A relay sends 105 to 120 MB/s and takes in 70 to 80, of which the log is 58 each way. Standbys had their own copies nearly all the time, by the 5.3 crossings, which also count history that is fetched from other regions.
- **Packets.** A relay has 75,000 live deliveries a second, and room for about 28,000 writes. So even in the first ten seconds the median wait was 0.72 s, and p99 was 5.5 s, which we have not explained.
- **One late shard empties a relay.** Two of the slower VMs fell behind, stopped serving, and ended with 100 and 3,900 devices. In B we traced such a case to one connection, from a leader of four shards that fed it straight.
  E's change was meant for that, and **showed no gain.**
- **Dials.** From 50 a second they rose to 300 or 400 a relay, and the mean hold from 0.3 s to between 1 and 1.6. They land at random, so they refill the slow relays as fast as referrals empty them. Those held records for 3 to 6 s.

Processors do not bind: a relay used 2.2 of its eight cores, 0.38 on the node's thread and 0.29 on consensus.

What is left to try: serving the shards that are current while one is behind; slow relays turning newcomers away; feeding a late follower from its neighbours; every node leading; and a transport that needs no acknowledgement for each delivery.

Enrolling two million devices also had relays report their node's thread as stuck, about 25 times in each of D and E. We did not look into it.

## On one quiet machine

`a4df72f` and `7e3d0772` ran alternately. These are all the redesigns together, and each one's own entry has what was measured of it alone.

| | `a4df72f` | `7e3d0772` |
|---|---|---|
| harbor-day, 30 s: excess p99, ms | 23.7, 15.6, 19.4 | 37.7, 19.2, 16.7 |
| Its relay CPU-seconds | 141, 131, 133 | 156, 146, 145 |
| peak-slice: excess p99, ms | 221, 184, 124 | 34, 47, 71 |
| Its relay CPU-seconds | 202, 196, 199 | 153, 162, 153 |
| Its largest relay, MB | 1,527, 1,524, 1,546 | 1,725, 1,722, 1,692 |
| A follower's µs a record | 7.6, 6.5, 6.4 | 4.5, 4.3, 4.0 |
| In the second run: node, consensus, storing, gateways, log | 3.42, none, 1.53, 0.89, 0.58 | 1.29, 1.17, 0.60, 0.57, 0.60 |
| Thousands of records a second from a backlog | 522, 490, 546 | 1,021, 750, 1,223 |

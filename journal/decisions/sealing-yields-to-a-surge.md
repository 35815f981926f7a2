# Sealing yields to a surge, on threads of lower priority

## The problem

At three times its capacity the cluster should keep 80% of its throughput, and recover within 10 s. With
[the window](the-backlog-waits-on-the-phones.md) it kept that on average, but fell to half for seconds, and took about 17 s.

**The 10 s is arithmetic.** A surge of 3C for T seconds leaves 2CT messages on the phones, which may drop none, and they drain at C. That
takes 2T: 16 s for the workload's 8, and 10 s only up to 5. A faster relay does not help, as three times its capacity grows with it. To clear this
workload's own 432,000 in time would take 24,500 a second. A surge of 4 s was cleared in 6.8 s.

**The dips are sealing.** The relays had 99% of their core throughout. The threads that store took 26% of it on average, but up to 57% in
one second, because shards fill together and every node builds each segment at the same moment. Nearly half of their time is the kernel zeroing pages.

## Measured

`hawser-load run workloads/overload.toml`, with the nine relays on one core of a machine whose load was 150 to 450. Capacity is about 18,000 sends
a second. One design's runs differ by a fifth, so only large differences mean much. Every promise held in every run.

| | Worst 2 s, thousands a second | Average in the backlog | Backlog gone after, s | Largest relay, MB |
|---|---|---|---|---|
| As it was | 10.9, 8.2, 8.8 | 18.8, 15.2, 18.1 | 17, 23, 18 | 486, 488, 486 |
| No sealing at all, as a bound | 20.4 | 25.9 | 11 | 462 |
| A small cache of segments, and an allocator that keeps all memory | 13.7 | 20.0 | 16 | 418 |
| One storing thread in place of three | 14.1 | 20.6 | 15 | 471 |
| One builder, which rests three times as long as it worked (`80bfcd3`) | 12.4, 10.8 | 20.0, 16.8 | 17, 20 | 491, 499 |
| The same, resting six times as long | 12.0 | 18.9 | 17 | 503 |
| All storing at nice 5 | 13.2 | 20.0 | 16 | 488 |
| All storing at nice 10 | 17.0, 13.2 | 20.8, 18.1 | 15, 18 | 622, 561 |
| **Sealing at nice 10, only while overloaded** | 13.2, 11.3, 13.5, 13.4 | 19.9, 17.3, 20.1, 19.3 | 16, 20, 16, 17 | 585, 595, 557, 609 |
| A surge of 20 s: as it was | 10.7 | 20.8 | 42 | 682 |
| A surge of 20 s: as chosen | 10.4 | 17.9 | 53 | 980 |

## The choice

A lower priority was the only change that kept every 2 s of the surge itself above 80%: at least 90% in the four runs, and 83% in the long one,
against 47 to 65% before. It is not applied always, as a busy machine would then starve repair, files and a restarted node. A thread cannot get its priority
back, so there is a second pool, which is given a seal's jobs while a gateway is holding a backlog back. The log keeps those records safe meanwhile.

## What it costs, and what we got wrong

- **The work is put off, not saved.** The worst 2 s now come late in the backlog, at 63 to 75%. A long surge gained nothing overall,
  and that one run was slower. Sealed records wait in memory, until `archive.backlog_mib` has the shard refuse requests.
- We expected pacing the builder to be enough. Coding, framing and writing the fragments cost about as much again, and were not paced.
- Raising `seal_kib` alone changed nothing, as a snapshot that is due brings on a seal.

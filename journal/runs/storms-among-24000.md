# Storms among 24,000

Each is one run of `storm-24k.toml` cut to one storm of 900 rotations and ten removals, on nine relays. **The machine's 32 cores were shared, at load averages of 200 to 320,**
and the generator's threads for a great group's commits [yield to everything](../decisions/throngs-wait.md). So no wait here shows whether the musts of 8 s and 1.5 s are met.

| | 36,000 devices, 40% online, QUIC | 24,500 devices, 6% online, WebSocket |
|---|---|---|
| Phones late to act; to read, at p99 | 6.2 s; 9.3 s | 0.12 s; 0.39 s |
| Cores that phones got; that relays used | 3.1; 1.4 | 1.4; 0.7 |
| Rotations, p50 and p99 | 182 s; never | 6.6 s; 28.5 s |
| Removals, p99 | 11.2 s | 1.55 s |
| Uploads a rotation | 14 | 2.0 |
| Dearest commit in the measured time | 183 encryptions, 19 kB | 4,254 encryptions; 455 kB |
| Memory of phones; of relays | 42 GB; 13 GB | 17 GB; 5 GB |
| Verdict | Behind, with no fork or loss proved | The same |

**Why neither drained: the generator binds.** All through the second drain the phones had work waiting, and got 3 cores, 750 CPU-seconds in all. The nine relays together used under one, and no relay was near one.
Every returning phone must apply 82 commits of up to 455 kB, which is 1.9 million applications.

**Late phones undo folding.** A collection waits 250 ms, or 750 ms if many are silent. In the first run phones were seconds late, so no fold formed and each commit served a few. In the second,
five of the last nine commits carried no proposal and cost 200 to 280 kB each.

**A lead, not tried.** A collection's time begins when the previous commit is logged, and a phone must download that before it can propose. At this size that is 400 kB, or 320 ms at 10 Mbit/s, so real phones
may miss it as these did. The wait could allow for that commit's size.

**What one machine can carry.** At 40% online each dear commit is about 3 GB, sent and received by the same cores. So `storm-24k.toml` and `decay-24k.toml` keep 10% online, and their phones keep no commits ahead.

## Catching up, and decay

Each is one run with 28,000 devices and little other traffic, over WebSocket.

- **`catch-up-24k.toml`, with 25 epochs in place of 500 and 10% online,** at a load average of about 240: **every promise held.** The 6,020 who returned were current in 16 s at p50 and 43 s at p99, with phones 10 s late. All 28,000 drained in 76 s.
- **`decay-24k.toml`, for 110 s with 5% online,** at load averages of up to 596, **failed and shows nothing of the relay.** Phones were 46 s late, and never played 29 of the plan's sends, which the checker reports as a loss under P9. We had also cut the drain to 20 s.
  Phones used 446 CPU-seconds and the relays 39. A profile of a smaller run has phones finding each removed member and decoding its certificate, which every phone does for itself. Doing that once for each departure would be worth trying.

## In the browser

Chromium joined a group of 24,000 that `crowd DIR 24000` had dealt, in 19.7 and 20.5 s, with no frame over 33 ms. That was the `web-demo` build, which is hardly optimised, at load averages of 50 to 150.
After Accept, the first message showed in 0.2 s, and its own was saved in 0.3 s.

**A stranger's request of that size is paused at once,** as its tree alone is over the 8 MiB that a device fetches for one person. Nothing is lost, and Accept resumes it. Our first try waited for an unread count, and timed out.
That quota was fitted to two trees of 8,000 devices, and we left it, as it bounds what a stranger can make a phone download. `speed.measure.ts` would have to accept first to run at this size.

## The second storm again, at a load average of about 50

With 6% online, and phones 48 ms late to act and 169 ms to read: **rotations took 3.5 s at p50 and 7.9 s at p99, and the slowest of 11 removals 1.72 s, which misses 1.5 s.** One rotation took 43.5 s.
There were 1.29 uploads a rotation, and 61 commits of 3.9 MB in all. Deliveries in the group took 4.8 s at p99. The load then rose to 120, and a drain of only 110 s ended behind, so **no storm of this size has yet shown that every promise holds.**
In this run and the last, some newcomers had not entered by the end, two of them the same devices. We did not trace that. Newcomers did enter in the run of catching up.

## A storm that drained

These two had `times = 1`, `duration_s = 35` and `drain_s = 900`, at load averages of about 100 to 400.

```
hawser-load run one-storm.toml --set population.devices=24500 --set population.online=0.06 --transport websocket --out storm
```

| | `3a89e70`, with `--shift 1500` | `06dce360` |
|---|---|---|
| Verdict | Every promise held | **Every promise held** |
| The drain | Ran to its limit, with nothing owed | Ended by itself after 304 s, with every seat at its group's newest record |
| Rotations: p50; p99; the slowest | 5.8 s; 15.9 s; 67 s | 5.0 s; 17.0 s; 330 s |
| The slowest of 19 removals; of 13 joins | 2.9 s; 6.0 s | 2.0 s; 5.1 s |
| Deliveries in the group: excess p99 | 5.8 s | 103 s |
| Phones late to act; to read, at p99 | 0.12 s; 0.25 s | 0.10 s; 0.32 s |

Both musts are missed. In the second run one sender's message was first seen after 98 s, and the same sender was the slowest in the first. That was not traced, nor was why the first drain did not end early.

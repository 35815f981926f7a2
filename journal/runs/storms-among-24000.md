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

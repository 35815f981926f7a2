# A message waits once, for a pulse that all nodes share

## The problem

The first profile of `harbor-day.toml` put 53% of the relays' time in gateways, 30% in node threads and 14% in
syncing. The hottest symbols in all three were the scheduler's: being woken, and waking others.

Each step gathered for itself. A request waited up to 4 ms for a frame to the leader, the append for another,
then up to 2 ms for a sync, then the acknowledgement and the commit notice for a frame each, then 1 ms for the
gateway. Every wait counted in the p99, and each bought company for one step only.

## The choice

Only the leader waits. It keeps what has passed the gate until the next multiple of 10 ms on the wall clock, and
appends it as one entry. As all leaders do that together, what follows arrives in bursts and needs no wait of
its own: one sync for a region's appends, one round for their commits. Raft's cost is by the pulse, and no longer
by the message. An idle leader appends at once.

Two smaller things go with it. The node thread begins its rounds at least 1 ms apart, so a burst shares one. And
a leader's neighbours put off their sync and their answer, as the majority waits for a distant region anyway.

## Measured

harbor-day cut to 12 s, one run each, on a quiet 32-core VM, with a working build from before `ebc5192`.

| Gathering | Node's rest | Gateways | Excess p50 | p99 | Relay cores | Syncs/s a node, about |
|---|---|---|---|---|---|---|
| 4 ms ticks, no pulse | none | 4 | 12.1 ms | 23.4 ms | 7.9 | 450 |
| 4 ms ticks, no pulse † | 2 ms | 1 | 26.7 ms | 42.6 ms | 5.1 | 210 |
| Pulse of 12 ms, with 0.3 ms waits before syncs and gateways | none | 4 | 13.1 ms | 24.9 ms | 5.6 | 240 |
| Pulse of 12 ms | 1 ms | 4 | 14.0 ms | 24.9 ms | 5.2 | 240 |
| Pulse of 12 ms † | 1 ms | 2 | 13.5 ms | 24.2 ms | 4.8 | 240 |
| Pulse of 12 ms | 1 ms | 1 | 14.3 ms | 27.2 ms | 4.4 | 250 |
| Pulse of 12 ms † | 2 ms | 1 | 16.2 ms | 30.1 ms | 4.3 | 200 |
| Pulse of 6 ms † | 1 ms | 2 | 9.6 ms | 18.6 ms | 5.9 | 430 |
| Pulse of 20 ms † | 1 ms | 1 | 20.8 ms | 37.4 ms | 4.0 | 130 |

† with twice as many event loops for the phones. The first row is dearer than the real baseline's 6.0 cores,
because it lacks that build's 1 ms rest in the gateways.

Gathering at every step, pushed to save CPU (row 2), costs 15 ms more at p99 than a pulse that saves more (row 6).
We took 10 ms as about the longest pulse that leaves p99 below the baseline's. The loser is `dabe268`, and
`pulse_ms = 0`, `tick_us = 4000`, `sync_gap_us = 2000` come close to it.

## Wrong guesses

- **That the pulse would merge writes to phones.** A connection takes about five records a second. Writes fell from
  0.99 a delivery to 0.95 at 12 ms, and 0.91 at 20 ms. Those writes are now 55 to 60% of the relays' time, mostly in
  the kernel, which is why the cost of a delivery fell by a third and not by half.
- **That the pulse alone would stop the wake-ups.** A node still woke 2,300 times a second, since the frames of a burst
  come one by one. Short timers to let them gather were wake-ups too. The plain rest made it 1,200.

## What it costs elsewhere

- Output comes in bursts. On VMs whose network drops what overflows a 2,000-packet queue, 21 relays had 3% of
  deliveries over 100 ms late with the pulse, against 0.1% before it. That was one run each, on machines of
  different sizes, so it is a suspicion. A later comparison on the same machines [did not bear it out](govern-the-way-out.md#wrong-guesses).
- Entries that wait for the pulse are dropped when a leader hands over, and their devices are told to retry.
- Two tests caught what we had missed. Waiting entries did not count towards overload. And `hawser devices revoke`
  committed the removal only if the relay's invitation beat its exit, so now it stays.

## Not built then

- **A pulse that lengthens under load.** On four cores, 30 ms carried 7,500 sends/s at a p99 of 81 ms, where 10 ms
  gave 164 ms. It has [since been built](few-leaders-and-a-short-pulse.md), and the pulse halved.
- **Followers that count acknowledgements themselves.** That would save the commit notices, a third of the frames, but
  is a second rule for commitment to get right across changes of voters.

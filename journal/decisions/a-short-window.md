# The gate takes messages from the last few epochs

## The problem

A message races its group's commits. The simplest gate refuses every one from an old epoch, and then
receivers need keep no old keys. But a sender in another region needs about 190 ms to learn of an epoch
and get a message back, and repair or a queue of turns ends an epoch every 115 to 170 ms.

## Options

- **Refuse them all.** This is `HAWSER_RIVAL=no_window` in `2c64ac8`, removed by `a1b8758`.
- **A window** of 8 epochs and 20 s, which any removal closes.

`one-storm.toml` with `--set group.federation.rate=10 --set duration_s=30`, one run each, about 887,000
deliveries. The second pair is a steady stream of commits: `strict_turns`, 150 rotations and one removal.

| The group's delivery wait | p50 | p99 | Worst |
|---|---|---|---|
| Folding and repair, with the window | 164 ms | **406 ms** | 665 ms |
| Folding and repair, refusing all | 174 ms | 2,791 ms | 3,218 ms |
| Steady commits, with the window | 165 ms | **257 ms** | 402 ms |
| Steady commits, refusing all | 266 ms | 2,003 ms | 3,497 ms |

Waits for changes and the CPU used were the same either way, to within the noise.

## The choice

The window. Without it the group misses its 2 s, and a distant sender gets through only when the commits
happen to pause. The price is that a rotation shuts a thief of the old keys out of *new* messages only once
their senders have heard of it, up to 20 s later, and that members hold up to eight old epochs' keys.

We had thought of the window as a help during the storm itself. But there the removals keep closing it, and
what saves senders is their spacing. We take the gain to come from the repair that follows.

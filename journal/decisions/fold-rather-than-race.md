# A storm is folded and then repaired, and a device asks before it builds

## The problem

300 of 8,000 members rotate within a second, while ten are removed. An epoch has one commit, and an
epoch takes at least 115 ms. Every rotation should be done in 5 s, and every removal in 1 s.

## Options

All three were built. The losers are in `2c64ac8`, behind `HAWSER_RIVAL`, and `a1b8758` removes them.

- **Racing with backoff** (`racing`). Commit at once. After the nth loss, wait up to 200 ms × 2ⁿ, to
  at most 26 s. We did not tune this.
- **Strict turns** (`strict_turns`). One commit for each rotation. Removals ride on the next turn.
- **Folding with repair.** The crowd's Updates go into a few commits, and the tree is then mended.

```
git checkout 2c64ac8 && cargo build --release
HAWSER_RIVAL=racing target/release/hawser-load run workloads/one-storm.toml --out /tmp/racing \
    --set duration_s=100 --set drain_s=150
```

One run each, side by side on a busy 32-core VM. No run broke a promise.

| | Racing | Strict turns | Folding |
|---|---|---|---|
| Rotation wait, median / last | 29 s / 96 s | 25 s / 50 s | **1.5 s / 3.2 s** |
| Removal wait, median / last | 44 s / 85 s | **0.38 s / 0.48 s** | 0.68 s / 0.86 s |
| Uploads for each rotation | 8.2 | **1.0** | 1.1 |
| Commits | 309 | 300 | **51**, of them 40 repairs |
| Bytes that each member downloads | **690 KB** | 692 KB | 806 KB, of them 310 repair |
| CPU for each online member | 46 ms | 43 ms | **10 ms** |
| Relays' CPU | 18 s | 19 s | **3.6 s** |

CPU is above that of the same run with one rotation and one removal, and for members it is divided by
the 3,200 online. Simulated phones share the checking of signatures, so a real one pays more: for a few
hundred signatures, under any of the three.

## The choice

Folding: it is the only one that finishes in time. It costs a sixth more bytes, and removals wait
nearly twice as long as under strict turns. Fewer than six waiters still take strict turns.

## Asking first costs a quiet group 44 ms

The design had a device commit at once, and fall back on the queue. Our client always asks. Where
nobody else is committing, racing *is* committing at once, so the same switch measures this
(`harbor-day.toml --scale 10 --set churn.rotate=60 --set duration_s=30`, 329 rotations):

| | Rotation wait p50 | p99 | Worst | Uploads |
|---|---|---|---|---|
| Ask first | 169 ms | 468 ms | 475 ms | 1.00 |
| Commit at once, and back off | 125 ms | 574 ms | 1,252 ms | 1.04 |

So asking costs one round trip from the phone to the leader, on a change that nobody is watching. We kept
it: the client has one path, and a phone never builds 3,000 encryptions for nothing. A client that tries
once and then asks would have the 125 ms and perhaps not the tail. The protocol allows it; we did not build it.

## Wrong guesses

- We expected racing to build tens of thousands of commits. With backoff it built 2,500. Its real fault is
  that a removal backs off like anything else.
- We expected folding to save bytes. An Update carries a whole leaf, and the dear paths cost the rest.
  What it saves is epochs, and so time and CPU.

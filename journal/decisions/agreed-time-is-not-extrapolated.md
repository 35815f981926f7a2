# The agreed time is a value that clocks reported, and is not extrapolated

## The problem

Nodes [voted on their wall clocks](clocks-must-agree-at-one-moment.md), but then advanced the result by their own monotonic clock,
with no limit, in three places: the agreed time between reviews, each peer's last reading, and the floor that the logs' own time
gives. Adding 40 days to `CLOCK_MONOTONIC` on one leader of five therefore dated its next entry 40 days ahead. History that had been
acknowledged seconds earlier expired, and the other nodes took that entry's time as their floor for good. Neither the simulator nor the
load generator could move a monotonic clock, so neither had seen it.

We added the fault to both before changing anything. Of the simulator's first 60 seeds, 7 failed: records dated 40 or 4,000 days ahead, and
valid certificates and invitations refused as expired. On real relays, `workloads/clocks.toml` broke P1, P4, P9, P10, P11 and P12, with
4,592 deliveries still owed at the end. (For that run its backward leaps of the monotonic clock were replaced, since the old relay did not exit on them.)

A gateway also closed connections by its machine's own wall clock, so a clock years ahead disconnected every device there, again and again.

## Options

Only the last was built.

- **Have a sitting leader check that it still knows the time before each entry.** The check would have to notice the leap before the
  next review does, and every other reader of the time would need it too. It would also stop writes whenever beacons are late, which is under overload.
- **Compare the two clocks, and distrust a node on which they diverge.** It misses both clocks leaping together, which looks exactly like a pause.
- **Never extrapolate far.**

## The choice

This was the first version. Its allowance of 500 ms has [since been removed](../bugs/r7-small-leaps-added-up.md).

A reading counts for what it said plus its age while that age is at most 500 ms, and otherwise for just what it said. The agreed time *is* one of
the readings, so the allowance is not applied again at each review. The floor is the logs' latest time as it stands. A node that has no agreed time
reports zero, and never its own clock. Gateways are given the node's time four times a second.

So a longer leap of a monotonic clock adds nothing, and a shorter one less than half a second, whatever the node is doing and with no check to forget.
Cutting the age off, rather than capping it, is what lets the simulator demand that no node's time is ahead by even a millisecond. That did not hold of small leaps, which added up until [R7](../bugs/r7-small-leaps-added-up.md) was fixed.

The cost is that time stands still when no majority of clocks can be found. Leaders count that
as doubt, so what they acknowledge meanwhile is [kept for thirty days from when time moves again](thirty-days-from-the-acknowledgement.md). As for any
stop, a standstill of under two hours is not made up.

A monotonic clock that goes *back* cannot move the time, but no timer fires until it has caught up. The node would keep its devices and send no beacons. We could
route every reading of the clock through a corrector, but libraries read it too. The kernel has broken its contract, so the relay exits, and its supervisor starts it again.

## What went wrong

We first let time stand still also when the slowest of a bare majority is behind the logs. An existing test forbids that, rightly: quotas would not refill, and key
packages would be dated early. So a node whose wall clock is provably wrong, being behind its own logs, now *votes* for the logs' time plus the steps of up to 500 ms that
its monotonic clock has made since ([`relay/src/clock.rs`](../../crates/relay/src/clock.rs)). Such a node already counts among the wrong minority, so its vote may be anything.

The first version also tolerated a step back of under a second, but passed it on to the archive, which subtracted durations and panicked (1 seed of 200).
The node's own instant now never decreases. After that, 1,500 fresh seeds passed, with 913 leaps forward and 412 back.

Those seeds missed a worse hole, which one seed of the hostile simulator then found. When both of a node's clocks leap together they stay in step, so the node went on
claiming that its clock had been steady for a minute. Together with the last reading of another node, whose wrong clock had just been put right, that made a majority
"at one moment", and any leap was believed. A gap of over 500 ms between two readings now ends the steady span, whether it was a leap or a pause. We had listed this
very case above as the flaw of another option, and had not looked for it in our own.

After that, 5,000 more seeds passed. So did `clocks.toml` with 5,000 devices and 2,000 messages a second on eight cores, where no leap stalled a send for more than 401 ms.

## What a later soak found

On `88f2c6b`, 2 of 10,000 new seeds failed (2,000 from 555000000, and 8,000 from 556000000). The first is [now fixed](../bugs/r7-small-leaps-added-up.md).

- In 555001441 one node's monotonic clock leaps twice within 301 ms, and its time is then 274 ms ahead. That is within the 500 ms by which a monotonic clock may bridge two reports,
  which is the only path that we see for it. So one node can still move its own time, and a leader the log's, by up to half a second.
- In 556000580 a simulated disk fails six seconds after the faults were meant to end. Its node leaves the cluster, and the final check then cannot read from that node.
  It looks like a fault of the simulator, but we have only read its log.

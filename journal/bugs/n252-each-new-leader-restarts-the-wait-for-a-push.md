# Each new leader restarts the wait for a push

Bug: N252

Found by: an independent check of [push](../decisions/push-is-derived-from-the-log.md) under load, with `population.push`.

The fix is in [`presence.rs`](../../crates/sequencer/src/push/presence.rs).

**Cause.** The news that a connection has closed dies with the relay, so the log still has the device as awake, and each new leader gives it 32 s to report.
In a traced run, leadership moved back 23 s after the election.

**Late, not lost.** That run missed three pushes, to two devices that were away from 3 s to 73 s. Each device was removed from the group, at 42, 52 and 55 s, before the second wait ended at about 59 s.
So those pushes were rightly cancelled.

**The first attempt.** A device that is awake reports within 10 s of any message. For an alert that comes in the new leader's own term, that report cannot have gone to the old leader, so the wait ends 12 s after it.
Each row is one run of 1,000 devices, in a debug build on a busy machine, with a fault of 20 s.

| Run | Wait p99 | Longest | Devices that missed a push |
|---|---|---|---|
| Kill, before | 53.4 s | never | 2 |
| Kill, after | 12.1 s | 38.1 s | 0 |
| Partition, after | 12.1 s | 37.9 s | 0 |

That left a message from before the latest election, with no later one in any of the device's groups.

**The rule.** When a shard's leader changes, each node sends a Retry to the devices that have reported themselves awake to it in the last 33 s. Each reports again within 7.5 s, at random.
So the new leader treats its taking over as a report, and waits 12 s like any other. This deleted the first attempt's special case.

We had rejected this for its request from each device that is awake. But those devices report every 10 to 30 s anyway, so it only brings one report forward, and logs nothing.

**Costs.** Elections that are less than 12 s apart still put a push off until they stop. A device that is awake, but takes over 12 s to notice that its own relay died with its leader, can get a needless push,
which [uses nothing up](n250-a-short-visit-left-a-group-silent.md).

**Tests.** `a_message_after_a_failover_is_pushed_within_four_seconds`, `a_message_before_a_failover_is_pushed_within_four_seconds_of_that`, and `further_failovers_do_not_put_off_a_push`, which was an expected failure.

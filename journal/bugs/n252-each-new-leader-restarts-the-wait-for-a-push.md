# Each new leader restarts the wait for a push

Bug: N252

Found by: an independent check of [push](../decisions/push-is-derived-from-the-log.md) under load, with `population.push`.

Open: A device that goes offline just as a relay fails can wait 32 s for a push, and that wait begins again if its leader changes again, as when the relay returns; the push is late, not lost.

**Cause.** The news that a connection has closed dies with the relay, so the log still has the device as awake, and each new leader gives it 32 s to report.
In a traced run, leadership moved back 23 s after the election.

**Late, not lost.** That run missed three pushes, to two devices that were away from 3 s to 73 s. Each device was removed from the group, at 42, 52 and 55 s, before the second wait ended at about 59 s.
So those pushes were rightly cancelled.

**The rule.** A device that is awake reports within 10 s of any message. For an alert that comes in the new leader's own term, that report cannot have gone to the old leader, so the wait ends 12 s after it.
Each row is one run of 1,000 devices, in a debug build on a busy machine, with a fault of 20 s.

| Run | Wait p99 | Longest | Devices that missed a push |
|---|---|---|---|
| Kill, before | 53.4 s | never | 2 |
| Kill, after | 12.1 s | 38.1 s | 0 |
| Partition, after | 12.1 s | 37.9 s | 0 |

**What is left** is a message from before the latest election, with no later one in any of the device's groups. A shorter wait for those would push to devices that are awake and have reported to the old leader.
Logging the wait, or asking every device to report, would cost an entry or a request for each device that is awake, just after a failover. Neither was tried.

**Tests.** `a_message_after_a_failover_is_pushed_within_twelve_seconds`. `further_failovers_do_not_put_off_a_push` is expected to fail, once it has checked that the push comes in the end.

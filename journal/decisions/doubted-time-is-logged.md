# Time that was in doubt is logged, and expiry allows for its leaps

## The problem

[The agreed time](clocks-must-agree-at-one-moment.md) is never ahead, but among a bare majority it may be behind. We had argued that things then only expire late. That was wrong:
a record is *dated* by the slow time, and *expired* by the right one ([C20](../bugs/c20-a-lagging-log-expires-messages-early.md), [S21](../bugs/s21-a-slow-clock-brings-a-shortening-forward.md)).

## Options

Only the last was built.

| | Why not |
|---|---|
| Refuse writes while the clocks disagree | One node down and one wrong clock would stop the cluster. |
| Keep records by the fastest clock | One that shows 2099 would keep them for good. |
| Treat the whole doubt as [a stop](thirty-days-from-the-acknowledgement.md), which needs no new format | Two nodes whose clocks are two minutes apart would never expire anything. |
| Let the leader remember its doubt | The next leader would not know of it. |
| **Log the doubt, and measure the error when it is corrected** | |

## The choice

A leader logs when no majority of clocks are within a minute of the time, and when they are again. The shard adds up the leaps that its time makes between those entries
([`clock_doubts.rs`](../../crates/sequencer/src/state/clock_doubts.rs)). No date in the span was early by more than that sum, so its records expire that much later, and two hours more for a leap too small to see.
If the wrong clock was the fast one, no leap comes, and the cost is those two hours.

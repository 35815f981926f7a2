# Time that was in doubt is logged, and expiry allows for its leaps

## The problem

[The agreed time](clocks-must-agree-at-one-moment.md) is never ahead, but among a bare majority it may be behind. We had argued that things then only expire late. That was wrong:
a record is *dated* by the slow time, and *expired* by the right one ([C20](../bugs/c20-a-clock-that-missed-an-outage-makes.md), [S21](../bugs/s21-a-slow-clock-makes-a-shorter-retention.md)).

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

That missed a clock that is put right gradually ([SC1](../bugs/sc1-a-slow-clock-that-was-mended-gradually.md)). So the leader also logs how far the fastest clock is ahead, which does not depend on how the error ends.
It counts for no more than the span's length, so a clock that shows 2099 keeps records only until one period after the doubt. Measuring the gain against a monotonic clock was not built: NTP slews that too, and a restart loses it.

## What went wrong

The first version logged every doubt, and was reverted when a file once failed to expire on real relays. Clocks that all leap together disagree for a moment, until each node has heard the others.
If a leader's upkeep fell in that moment, the whole leap lay inside a doubt, and the two hours before it were kept longer by the leap. The change of leader in that run is not needed.
`a_doubt_in_which_nothing_was_dated_keeps_nothing_longer` shows this every time. Sixteen more runs on real relays did not hit the moment, so that it was this run's cause is inferred.

A doubt is now logged only once an entry has been dated in it, or it has lasted a minute. An entry in that moment already counted as [a stop](thirty-days-from-the-acknowledgement.md).

# One slow clock brought a shortening of retention forward

Bug: S21
Found by: the independent test of the operator's tools at `414cbc76`

One relay of three was down, and another's clock was behind. After five days of that, a message was sent and `retention 7` was ordered. The message had expired 26 days later.

**Cause.** The command signs the date of the change by the log's time, which had stood still. Records made up for the leap, and that date did not.

**Fix.** Records from [a span of doubted time](../decisions/doubted-time-is-logged.md) go by the period that was in force a leap ago. So for them the shortening comes later by as much.

We did not sign by the operator's clock. One that is ahead would take a pending shortening as done, and would sign a floor that hides true losses from devices.

**Test.** `a_shortening_that_a_slow_clock_dated_does_not_cut_earlier_messages_short`.

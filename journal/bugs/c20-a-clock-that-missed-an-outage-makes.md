# With a node down, one slow clock made messages expire early

Bug: C20
Found by: the independent test of durability at `414cbc76`

One relay of three was down, and another resumed with its clock five days behind. Messages were sent, and both faults were mended four hours later. The messages had expired after 25.5 days.

**Cause.** Among a bare majority the slowest clock dates the log. When the time leapt, the shard took that for a stop, and kept only the last two hours before it.

**Fix.** Leaders log when the clocks cease to agree, and when they agree again. [What is logged between is kept longer by the leaps in that span](../decisions/doubted-time-is-logged.md). `hawser admin status` warns meanwhile.

**Cost.** The sequencer's format rises to 11. History is longer by the lag, for one period.

**Test.** `a_message_that_a_slow_clock_dated_is_kept_for_as_much_longer_as_that_was_behind`.

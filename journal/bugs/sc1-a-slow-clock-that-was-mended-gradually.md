# A slow clock that was put right gradually made messages expire early

Bug: SC1

Found by: the independent test of the operator's tools at `e8b29c23`.

**How it showed.** One relay of three was down, and another's clock was 1.5 days slow. A message was sent, and the clock was put right an hour at a time. The message had expired after 29 days.

**Cause.** C20's fix measured the error by the leaps of the log's time, and a step of under two hours looks like a quiet spell.

**Fix.** While the clocks disagree, the leader [logs how far the fastest is ahead](../decisions/doubted-time-is-logged.md). Records are kept longer by that much, or by as long as the doubt lasted if that is less.

**Cost.** A new kind of entry, in the sequencer's format 12. If the wrong clock was the fast one, records are now kept longer too, at worst until one period after the doubt ends.

**Test.** `a_slow_clock_that_is_put_right_gradually_cuts_no_message_short`.

# Goodput dips as a surge begins

Bug: N330

Found by: the author of [the queue at each leader](../decisions/one-limiter-for-each-resource.md).

Open: In the first seconds of a surge far beyond what the relays can carry, they log less than they could, and half as much or less if it is processor time that they lack; nothing is lost.

**How it shows.** The goal is 85% of the capacity throughout. Since entries have been forwarded, `hawser-sim overload links 3 --seconds 5` has a mean of 90%, but 81% in its worst two seconds.
On real relays that are short of processor time the dip is far deeper. That entry has the figures.

**Cause.** Every message that a phone sends before it pauses is read and carried to its leader, which uses the same links and processors as the log. In the simulator that is inferred, and was not traced.

**Test.** `at_ten_times_what_the_links_carry_goodput_never_dips` is expected to fail, with 82%. Since [entries were packed](../decisions/messages-are-packed.md), and the trial's capacity
raised to match, none of 19 seeds dips below 85% at three times the capacity. We do not know why, and the cause is untouched.

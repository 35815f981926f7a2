# Goodput dips as a surge begins

Bug: N330

Found by: the author of [the queue at each leader](../decisions/one-limiter-for-each-resource.md).

Open: In the first seconds of a surge far beyond what the relays can carry, they log less than they could, and half as much or less if it is processor time that they lack; nothing is lost.

**How it shows.** The goal is 85% of the capacity throughout. Since entries have been forwarded, `hawser-sim overload links 3 --seconds 5` has a mean of 90%, but 81% in its worst two seconds.
On real relays that are short of processor time the dip is far deeper. That entry has the figures.

**Cause.** Every message that a phone sends before it pauses is read and carried to its leader, which uses the same links and processors as the log. In the simulator that is inferred, and was not traced.

**Test.** The simulator no longer shows it, so there is no expected failure. `at_ten_times_what_the_links_carry_goodput_never_dips` had 82%, and now passes with each of 19 seeds, of which it keeps one.
That came with the commit that has [a leader whose peers all fall silent go on forwarding](../decisions/followers-fetch.md), where it had sent a copy to each. We did not trace it. The dip on real relays that lack processor time is untouched.

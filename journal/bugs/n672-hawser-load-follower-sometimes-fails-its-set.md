# `hawser-load follower` sometimes failed its set-up

Bug: N672

Found by: the checks of the unreleased work at `4b984d6`.

**How it showed.** One run of three stopped, having counted 30,001 subscriptions for 30,000.

**Cause,** by the code. It counted Heads. A relay sends a second Head for a group that was followed before its creation had reached that relay.

**Fix.** It counts groups.

**Test.** `the_followers_benchmark_sees_every_record_applied` covers the count, but does not force that race. Four runs with 5,000 groups did not show it before the fix.

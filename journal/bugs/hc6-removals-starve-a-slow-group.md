# Removals starve a group whose phones are all slow

Bug: HC6

Found by: the independent test of the fixes at `c8a84c5a`.

Open: A stream of removals holds up all sends if every member has a round trip of 1.5 s or more.

**How it showed.** With 90 removals in 90 s, nothing was acknowledged for 55 s at a round trip of 1.5 s, and for about 90 s at 2.5 and 4 s.

**Cause,** by reading. Probably, no gap is stretched once a turn has been attempted, and senders are forgotten after about 3 s.

**Not reached.** No fix has been tried.

**Test.** [`hc6_removals_starve_a_slow_group.py`](../../audit/bugs/attesting/hc6_removals_starve_a_slow_group.py), expected to fail.

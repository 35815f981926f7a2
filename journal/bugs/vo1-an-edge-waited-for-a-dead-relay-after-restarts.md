# After a rolling restart, an edge waited 6 s for a dead relay

Bug: VO1

Found by: the independent test of the fixes to edges.

**How it showed.** An edge's relay was restarted three times over, and its next was cut off. A message took 6.1 and 6.8 s, against 1.2 s with no restarts.

**Cause.** The fix of XP34 doubled the edge's patience at every move, even from a relay that had closed cleanly.

**Fix.** Only a move from a relay that was silent, lagging or stalled doubles it again. Any other doubles it once, as before that fix.

**Test.** [The first case](../../audit/bugs/pilot/vo1_an_edge_waits_for_a_dead_relay_after_restarts.py).

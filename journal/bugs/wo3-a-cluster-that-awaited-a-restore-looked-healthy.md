# A cluster that awaited a restore looked healthy

Bug: WO3

Found by: the independent test of the operator's tools, after the fixes that followed `598afa08`.

**How it showed.** Every device was refused, while `/readyz` was 200, `hawser_ready` was 1, and `admin status` said that writes go on.

**Cause.** The phase reached only `/status` and a warning.

**Fix.** All three go by it, so `HawserOutage` fires. `ready` in `/status` still says only that the node is whole, as `admin wait` and `restore` need. Tests that waited for `/readyz` before a restore now wait for that.

**Limit.** An edge is not told the phase, so its own `/readyz` stays 200.

**Tests.** `a_cluster_that_awaits_a_restore_says_so_and_takes_nothing_else`, which had `status` succeed, and [the first case](../../audit/bugs/pilot/wo3_a_cluster_that_awaits_a_restore_looks_healthy.py).

# `revoke-operators` goes by one machine's clock

Bug: HC2

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** With a key that was made by a clock ten minutes fast, the repeat of a failed run reported success, and the old key still worked. A run with a clock a year fast had every later key refused.

**Cause.** Nodes refused certificates that were dated before the new one, and each date came from whichever machine made it. It came with K26's fix.

**Fix.** No clock has a say. Each operator's certificate names a generation, and a revocation raises the one that nodes obey. To compare dates with the log's time would still have spared a key that another folder had dated ahead.
The command asks the nodes for the present generation with a key that it never saves, and writes the new key only once the revocation is logged. `admin renew` asks likewise if its own key is refused.

**Cost.** `revoke-operators` changes nothing while the cluster is down.

**Test.** `no_clock_decides_which_operators_are_revoked`.

# A restart loses the order of succession

Bug: WO2

Found by: the independent test of the operator's tools.

Open: In a restarted group, the last admin's successor is arbitrary among those whom the restart seated. Promote somebody first.

**How it showed.** The admin of four restarted groups leaves. The same person succeeds in all, though each had another member of longest standing.

**Cause.** Standing is the epoch of joining, and one commit seats them all.

**Fix.** None has been built. Two were weighed.

- The new group could carry the old order. But every member works out the successor for itself, and one of 0.2.0 would get another and refuse the commit.
- One commit for each old epoch of joining would keep the order. That can be thousands, and members take only the first commit for the restart's own, so whoever came in a later one would escape their checks.

The first becomes possible once devices of 0.2.0 need not run beside this release.

**Test.** `audit/bugs/restores/wo2_a_restart_loses_the_order_of_succession.py` is expected to fail.

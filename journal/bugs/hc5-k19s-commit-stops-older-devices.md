# K19's commit makes older devices accuse the relay

Bug: HC5

Found by: the independent test of the fixes at `c8a84c5a`.

Open: When an admin leaves a group that 0.1.0 opened to removals, members on an earlier release raise a false alarm, and stop there until they upgrade.

**How it showed.** One of two admins left a group that 0.1.0 had opened to removals. A member on `414cbc76` raised an alarm and stopped, and after upgrading went on only with `retry` or its back-off.

**Cause,** by reading. The commit rewrites the rule even if no successor is needed.

**Not reached.** No fix has been tried.

**Test.** [`hc5_k19s_commit_stops_older_devices.py`](../../audit/bugs/attesting/hc5_k19s_commit_stops_older_devices.py), expected to fail.

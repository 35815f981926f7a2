# `admin offboard --successor` can drop the successor in silence

Bug: G2

Found by: the independent test of membership at `414cbc76`.

Open: `admin offboard --successor` can drop the successor in silence.

**How it showed.** `admin offboard --successor` drops the successor in silence while a co-admin's going is uncommitted.

**Not reached.** No fix has been tried.

**Test.** [`g2_named_successor_is_dropped.py`](../../audit/bugs/membership/g2_named_successor_is_dropped.py), expected to fail.

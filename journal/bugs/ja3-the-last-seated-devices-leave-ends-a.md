# The last seated device's leave ends a group in silence

Bug: JA3

Found by: the independent test of the record against every promise at `414cbc76`.

Open: The last seated device's leave ends a group in silence, although others have places in it.

**How it showed.** The last device leaves a group in which other people have places, but no device yet.

**Not reached.** No fix has been tried.

**Test.** [`ja3_a_leave_ends_awaited_peoples_group.py`](../../audit/bugs/quotas/ja3_a_leave_ends_awaited_peoples_group.py), expected to fail.

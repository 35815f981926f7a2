# Offline, `decline` exits with 0 although the device is still a member

Bug: J11

Found by: the independent test of the record against every promise at `414cbc76`.

Open: Offline, `decline` exits with 0 although the device is still a member.

**How it showed.** With no relay in reach `decline` exits with 0 and `status` counts nothing queued, but the device is still a member.

**Not reached.** No fix has been tried.

**Test.** [`j11_offline_decline_exits_0.py`](../../audit/bugs/record/j11_offline_decline_exits_0.py), expected to fail.

# A clerk's groups beyond 128

Bug: K17

Found by: the review of the project's own records at `414cbc76`.

Open: A clerk's groups beyond 128, and a stranger's first once others have used the quota, wait until their messages expire.

**How it showed.** A clerk's groups, and an honest stranger's first, can be paused until their messages expire.

**Not reached.** No fix has been tried.

**Test.** [`k17_wider_quota.py`](../../audit/bugs/leads/k17_wider_quota.py), expected to fail.

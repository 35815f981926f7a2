# A stranger's group still stood in for hers after a recovery

Bug: DE1

Found by: the independent test of the fixes to requests at `ea4ca490`.

**Cause.** The fix of [VE3](ve3-a-request-stood-in-for-an-unjoined-group.md) covered only requests, but a new phone inherits a group to which she was added after her old one last connected. It also counted only accepted groups as missing.

**Fix.** It covers inherited groups that she has not accepted, and counts any group that another of her devices has shown. Commands that only read are no longer refused.

**Cost.** On a later phone, her first change or message in such a group may need its id.

**Test.** [`de1_ve3_remains_after_a_recovery.py`](../../audit/bugs/carrying/de1_ve3_remains_after_a_recovery.py).

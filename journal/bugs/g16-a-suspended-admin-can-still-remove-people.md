# A suspended admin can still remove people who have no device

Bug: G16

Found by: the independent test of membership at `414cbc76`.

Open: A suspended admin can still remove people who have no device.

**How it showed.** An admin whom the operator has suspended can still remove anyone who has no device, other admins included.

**Not reached.** No fix has been tried.

**Test.** [`g16_suspended_admin_removes.py`](../../audit/bugs/membership/g16_suspended_admin_removes.py), expected to fail.

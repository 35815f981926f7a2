# An interrupted roster leaves working invitations that nobody can list or cancel

Bug: G22

Found by: the independent test of membership at `414cbc76`.

Open: An interrupted roster leaves working invitations that nobody can list or cancel.

**How it showed.** An interrupted roster leaves working invitations in its file that nobody can list or cancel.

**Not reached.** No fix has been tried.

**Test.** [`g22_unregistered_invitations.py`](../../audit/bugs/membership/g22_unregistered_invitations.py), expected to fail.

# Relays do not log invitations

Bug: S7

Found by: the independent test of the operator's tools at `414cbc76`.

Open: Relays do not log invitations, even those that hand over an account.

**How it showed.** No relay logs an invitation, though one for another device or a recovery hands over an account.

**Not reached.** No fix has been tried.

**Test.** [`s7_invitations_are_not_logged.py`](../../audit/bugs/operator/s7_invitations_are_not_logged.py), expected to fail.

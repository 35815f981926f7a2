# Relays do not log invitations

Bug: S7

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** No relay logs an invitation, though one for another device or a recovery hands over an account.

**Cause.** That order alone had no line of logging.

**Fix.** It logs the account, the invitation's public key, and whether it is a recovery code.

**Test.** `every_invitation_is_logged`.

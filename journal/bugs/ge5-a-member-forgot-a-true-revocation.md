# A member forgot a true revocation after a restore

Bug: GE5, GE3

Found by: the independent test of the fixes to keys and seats at `ea4ca490`.

**How it showed.** Ana read a clerk's revocation in a large group, and then declined that group. The relays were restored from before it. 33 days later she added the revoked phone elsewhere, and it read her message.
Also, devices of `8c198bde` took no attestation from the new relays (GE3).

**Cause.** A fix of [N61](n61-a-relay-had-an-honest-phone-evicted.md) forgot a revocation that the nodes lacked, unless they attested a restore. They know of an unproved one for only 30 days.

**Fix.** That fix was undone, as a leak with honest relays is worse than N61.

**Test.** [`ge5_a_restore_makes_a_member_forget_a_revocation.py`](../../audit/bugs/votes/ge5_a_restore_makes_a_member_forget_a_revocation.py).

# Revoking a phone lets a blocked person in

Bug: EE2

Found by: the independent test of the last fixes at `95ca3a0f`.

Open: If somebody whom you blocked adds you twice while one device sleeps, and your other device is then revoked, the sleeper shows that group and stays until you leave it.

**Cause.** The fix of [DE2](de2-a-sleeper-leaves-after-a-change-of-phones.md) takes a revoked device's second seat for an addition that may have been a contact's, even if that device had left it. That fix stays, as DE2 lost messages.

**Not reached.** The relays would have to tell a seat that a revocation ended from one that was left.

**Test.** [`ee2_a_revoked_phone_lets_a_blocked_person_in.py`](../../audit/bugs/carrying/ee2_a_revoked_phone_lets_a_blocked_person_in.py), expected to fail.

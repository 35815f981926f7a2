# Revoking a phone lets a blocked person in

Bug: EE2

Found by: the independent test of the last fixes at `95ca3a0f`.

**The fault.** If somebody whom you blocked adds you twice while one device sleeps, and your other device is then revoked, the sleeper shows that group and stays until you leave it.

**Cause.** The fix of [DE2](de2-a-sleeper-leaves-after-a-change-of-phones.md) takes a revoked device's second seat for an addition that may have been a contact's, even if that device had left it. That fix stays, as DE2 lost messages.

**Fix.** Now [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md), so there is no seat to judge.

**Test.** `a_blocked_person_gains_nothing_by_trying_again`.

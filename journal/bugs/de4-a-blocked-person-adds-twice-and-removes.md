# A blocked person who adds her twice and removes her is shown

Bug: DE4

Found by: the independent test of the fixes to requests at `ea4ca490`.

**The fault.** If somebody whom you blocked adds you twice and then removes you while one of your devices sleeps, that device can show what they wrote.

**Cause.** The relays forget who gave a seat once it has ended. The second addition might have been a contact's, so since the fix of [CD1](cd1-a-sleeping-device-leaves-on-an-old-decline.md) the sleeper keeps the history. Erasing it would bring back that loss.

**Fix.** Now [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md), so there is no seat to judge.

**Test.** `a_blocked_person_gains_nothing_by_trying_again`.

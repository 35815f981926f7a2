# A sleeping device leaves a contact's group after a change of phones

Bug: DE2

Found by: the independent test of the fixes to requests at `ea4ca490`.

**The fault.** If a blocked person adds you, one device sleeps, you replace the other, and a contact then adds you there, the sleeper leaves that group and misses its messages; `devices share` brings it back.

**How it showed.** As [CD1](cd1-a-sleeping-device-leaves-on-an-old-decline.md), but the phone that had left was revoked after the contact's addition, or replaced before it.

**Cause.** The sleeper asked about a later addition only if she had another valid device, and the relays looked only at valid devices that had been added twice.

**An earlier fix,** of the first case. Both now count revoked devices too.

**Cost.** The relays do not know who gave a revoked device its seat, so the sleeper shows the group even if the blocked person did.

**Fix.** Now [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md), and no device leaves unasked. A decline ends the sleeper's seat too, so the contact's addition gives it a new one.

**Test.** `a_laptop_that_slept_gets_a_contacts_addition_whatever_became_of_the_phone`.

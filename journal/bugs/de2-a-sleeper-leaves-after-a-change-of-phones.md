# A sleeping device leaves a contact's group after a change of phones

Bug: DE2

Found by: the independent test of the fixes to requests at `ea4ca490`.

Open: If a blocked person adds you, one device sleeps, you replace the other, and a contact then adds you there, the sleeper leaves that group and misses its messages; `devices share` brings it back.

**How it showed.** As [CD1](cd1-a-sleeping-device-leaves-on-an-old-decline.md), but the phone that had left was revoked after the contact's addition, or replaced before it.

**Cause.** The sleeper asked about a later addition only if she had another valid device, and the relays looked only at valid devices that had been added twice.

**Fix,** of the first case. Both now count revoked devices too.

**Cost.** The relays do not know who gave a revoked device its seat, so the sleeper shows the group even if the blocked person did.

**Not reached.** The relays would have to tell a new phone that a contact has added from one that any member has seated by the roll.

**Test.** [`de2_dd10_remains_after_a_change_of_phones.py`](../../audit/bugs/carrying/de2_dd10_remains_after_a_change_of_phones.py), whose second case is expected to fail.

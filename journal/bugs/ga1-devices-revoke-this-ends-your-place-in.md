# `devices revoke-this` ended a place in a group that the phone had not yet entered

Bug: GA1

Found by: the independent test of the fixes to devices.

**How it showed.** A recovered phone was seated while it was away. Its next command was `devices revoke-this`, which cost its owner her place and role although she had a tablet.

**Cause.** The device looked only at the groups that it had. Nothing marks the end of the offers that follow a Hello.

**Fix.** A device that has a sibling asks for its offers, and enters them, before it revokes itself.

**Cost.** One round trip. A seat that is given in the last round trip before the revocation is still not seen.

**Test.** `a_device_enters_its_seats_and_shares_them_before_it_revokes_itself`.

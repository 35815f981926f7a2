# A revocation is known before its list, and a rollback then hides the thief's phone

Bug: RV1

Found by: D100's test, which missed its first alarm in four runs of ten.

**The cause.** A device knows an impostor by comparing a list with one that it has seen before. From a group it learns only that a device was revoked, and it looks the list up afterwards: at once in a small group, and when it next writes in a large one.
If the relays forget the revocation first, the thief can link a phone and revoke the stolen one from it. That list agrees with all that the device knows, so it adds the phone, which then reads what it sends.
We did not try earlier releases.

**How it was traced.** In a run that failed, the device's own commit had added the phone. With its Lookups dropped until the rollback, that happened in six runs of six. When it was left to settle first, the test passed six times of six.

**Fix.** A device notes when it first learnt of each revocation. If the relays have since lost entries, or their list has another revocation of that phone or none, whatever the phone linked after that time is an impostor. See [the decision](../decisions/devices-give-revocations-back.md).

**Tests.** `nor_does_one_that_has_yet_to_see_the_list_with_that_revocation` and `nor_once_it_has_given_that_revocation_back`. D100's own test no longer lets the device settle, and again fails if that device asks for the addition, whoever commits it. `nor_does_one_that_has_seen_the_list_with_that_revocation` is the case in which it does settle. All four keep the device from giving the revocation back until the thief has linked his phone, or he could not.

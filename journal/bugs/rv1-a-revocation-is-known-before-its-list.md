# A revocation is known before its list, and a rollback then hides the thief's phone

Bug: RV1

Found by: D100's test, which missed its first alarm in four runs of ten.

Open: If all relays are rolled back, a device that has read a revocation in a group, but has not yet looked up that person, can add the thief's new phone.

**The cause.** A device knows an impostor by comparing a list with one that it has seen before. From a group it learns only that a device was revoked, and it looks the list up afterwards: at once in a small group, and when it next writes in a large one.
If the relays forget the revocation first, the thief can link a phone and revoke the stolen one from it. That list agrees with all that the device knows, so it adds the phone, which then reads what it sends.
We did not try earlier releases.

**How it was traced.** In a run that failed, the device's own commit had added the phone. With its Lookups dropped until the rollback, that happened in six runs of six. When it was left to settle first, the test passed six times of six.

**Not fixed.** A device's revocation signs the head of the list that it was made on. So the evidence alone could show which devices came later, and any of those that the revoked one sponsored is an impostor. The authority's revocations sign no head. This was not tried.

**Test.** `nor_does_one_that_has_yet_to_see_the_list_with_that_revocation` is expected to fail. D100's own test now lets the device settle, so the two hold the cases between which it used to race.

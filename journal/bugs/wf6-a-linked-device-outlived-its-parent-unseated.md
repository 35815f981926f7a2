# A linked device got no groups if its parent was revoked first

Bug: WF6

Found by: a trial of the web app at `f1688e7b`.

**How it showed.** Link a device, close the first, and revoke that from the second. The second had no groups, even after a member connected, and others listed its owner with no device.

**Cause.** Only the first would have added it. A linked device shares its parent's invitation, whose serial the group had spent, so it was never due.

**Fix.** A valid linked device that has never had a seat in a group is owed one while its owner's place there is vacant. It is seated as a passed-over device is: by a member who may add people, on an attested list, who has read
every commit since it enrolled and seen none remove it. The roll alone cannot tell it from a device that a thief makes with the revoked phone, so other members may not.

**Tests.** `a_linked_device_takes_the_place_of_a_phone_that_is_revoked_before_adding_it` and `a_linked_device_that_was_removed_does_not_come_back_when_its_owners_place_falls_vacant`.

# Of a new phone and a device that it had linked, only one ever joined

Bug: J2, G1

Found by: the independent tests of the record and of membership at `414cbc76`.

**How it showed.** A recovered or newly invited phone linked a tablet before any member of its groups was online. The device with the lower id was seated, and the other never was.

**Cause.** The two share a grant, a group seats one device for each grant, and the leader chose by id. Sharing covered only the groups that the phone had at that moment, which were none.

**Fix.** The leader offers only the earliest valid device of a grant, and looks again when a device ends. Sharing is [a standing order](../decisions/changing-phones.md), which the phone also carries out in the groups that it enters later.

**Cost.** A new key in device format 23. Each order uses up one key package in finding that there are some.

**Test.** `the_device_that_used_an_invitation_is_seated_and_brings_those_that_it_has_shared_with`, `a_linked_device_gets_the_seat_if_its_sponsor_is_lost_first`, `sharing_yields_to_a_removal_that_its_device_slept_through` and `sharing_waits_for_key_packages_and_reports_no_failure_meanwhile`.

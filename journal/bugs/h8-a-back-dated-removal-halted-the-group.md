# A back-dated Removal halted the group

Bug: H8

Found by: the independent review of `48cb672` (the sequencer).

**How it showed.** A member who was being removed added a device, and at once asked to remove an older one, in a Removal that was
dated back by an epoch and also named the new device. Every honest member then gave back every Turn and raised an alarm, and the
group took no message until an operator revoked that device.

**Cause.** The relay removed the new device as a Sibling in the admin's Removal. Members took Removals one at a time, so they
justified it by the member's own Removal instead, and found that older than the device's seat.

**Fix.** The shared rule justifies the Siblings of all Removals before any target, and then takes targets by the latest Removal that
names them. So whenever the relay has a valid ground for a device, members find one that is as recent. The alarm for an old Removal
now reads Siblings from the warrants too, since the verdict lists none if the committer needed no warrant.

**Cost.** None. The same commits are valid as before.

**Test.** `a_person_who_is_being_removed_cannot_halt_the_group_by_a_removal_of_their_own`.

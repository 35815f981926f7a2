# Two invitations for one person that were made at once shared a serial

Bug: J9, G13, F4

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** Of two `invite --another-device` that overlapped, the second device joined no group. Two recovery codes both worked, and the second left their owner in no group.

**Cause.** The serial was read, and then signed and registered with no check. A group seats one device for each serial.

**Fix.** [The log refuses a grant](../decisions/accounts-change-in-one-step.md) if another was registered since its serial was chosen, and the command signs another.

If the later of two invitations is used first, a group that has seen it does not seat the earlier one's device, whether or not they were made at once. So the later one's device adds it to its own groups, unasked, when it next connects.
That is safe now that [the nodes attest](../decisions/a-majority-attests-device-lists.md) each device that is added. `enrol` says what it waits for.

That did not help once the later device was lost. Not every member may seat a serial that the roll calls spent, but one that may add anybody can, under every release's rules. So the relay now offers the device to such members.
A captured relay could offer one that had been removed, which looks the same on the roll. So each member [remembers](../../crates/device/src/group/checks/ousted.rs) the valid devices that were removed while their owners stayed,
and seats only one that enrolled since it began to.

**Cost.** A few bytes for each group on each device, and at most 5 KB. Where only admins add, the device waits for an admin's that was in the group, and on this release, when it enrolled. If there is none, an admin adds her by hand.

**Tests.** `of_two_invitations_with_one_serial_only_the_first_is_registered`, `two_invitations_devices_both_join_whichever_is_used_first`, `a_relay_cannot_bring_back_an_earlier_invitations_device_that_was_removed`,
and on real relays `invitations_that_are_made_at_once_get_a_serial_each_and_one_that_is_passed_over_says_so`. `an_earlier_invitations_device_joins_although_the_later_ones_is_lost` was the expected failure.

# Two invitations for one person that were made at once shared a serial

Bug: J9, G13, F4

Found by: the independent test of the record against every promise at `414cbc76`.

Open: If a person uses the later of two open invitations first, the other's device joins her groups only through a device of hers that is in them, and with none left she needs a new invitation.

**How it showed.** Of two `invite --another-device` that overlapped, the second device joined no group. Two recovery codes both worked, and the second left their owner in no group.

**Cause.** The serial was read, and then signed and registered with no check. A group seats one device for each serial.

**Fix.** [The log refuses a grant](../decisions/accounts-change-in-one-step.md) if another was registered since its serial was chosen, and the command signs another.

If the later of two invitations is used first, a group that has seen it does not seat the earlier one's device, whether or not they were made at once. So the later one's device adds it to its own groups, unasked, when it next connects.
That is safe now that [the nodes attest](../decisions/a-majority-attests-device-lists.md) each device that is added. `enrol` says what it waits for.

**Tried.** That does not help once the later device is lost. Any member would then have to seat a serial that the roll calls spent. Members judge that from the commit alone, so devices of earlier releases would refuse such a commit, and the group would fork.

**Test.** `of_two_invitations_with_one_serial_only_the_first_is_registered`, `two_invitations_devices_both_join_whichever_is_used_first`, and on real relays `invitations_that_are_made_at_once_get_a_serial_each_and_one_that_is_passed_over_says_so`.
`an_earlier_invitations_device_joins_although_the_later_ones_is_lost` is expected to fail.

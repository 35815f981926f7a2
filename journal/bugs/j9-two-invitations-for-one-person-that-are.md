# Two invitations for one person that were made at once shared a serial

Bug: J9, G13, F4

Found by: the independent test of the record against every promise at `414cbc76`.

Open: If a person has two open invitations and uses the later one first, the other's device joins her present groups only by `devices share`, as `enrol` says.

**How it showed.** Of two `invite --another-device` that overlapped, the second device joined no group. Two recovery codes both worked, and the second left their owner in no group.

**Cause.** The serial was read, and then signed and registered with no check. A group seats one device for each serial.

**Fix.** [The log refuses a grant](../decisions/accounts-change-in-one-step.md) if another was registered since its serial was chosen, and the command signs another.

If the later of two invitations is used first, a group that has seen it does not seat the earlier one's device, whether or not they were made at once. Seating it unasked would let a captured relay use any cancelled
invitation, which the guide's remedy for a stolen one now prevents. So `enrol` says that the device needs `devices share`.

**Test.** `of_two_invitations_with_one_serial_only_the_first_is_registered`, and on real relays `invitations_that_are_made_at_once_get_a_serial_each_and_one_that_is_passed_over_says_so`.
`two_invitations_devices_both_join_whichever_is_used_first` is expected to fail.

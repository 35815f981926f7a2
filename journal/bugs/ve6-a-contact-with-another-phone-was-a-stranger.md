# A contact who had changed phones was taken for a stranger

Bug: VE6

Found by: the independent test of the clients at `8c198bde`.

**How it showed.** Ana had declined a stranger's request for a group, or blocked its admin. Her contact Ben added her there from a device that was in none of their shared groups. Her device left unseen, and his messages never reached her.

**Cause.** Devices and relays asked whether the adder's device was in an accepted group, and not whether its owner was.

**Fix.** A contact is anybody on an accepted group's roll, even with no device there. Relays go by that for offers and pushes too.

**Cost.** For an adder who is in none of those groups, a relay reads his device list, and looks up each of at most 128 devices in each group.

**Tests.** `a_contact_is_one_on_a_device_that_shares_no_group` and `a_contact_wakes_a_device_from_one_that_shares_no_group`.

# Once an accepted group has ended, a declined group hides a contact's messages

Bug: DC6

Found by: the independent test of the fixes at `c8a84c5a`.

Open: If you have two devices and have left a group, a declined group to which you are added again stays hidden, even when a contact then adds you and writes there.

**How it showed.** Ana had two devices, and had left an accepted group. She declined Sam's group, and he added her again. Both devices hid it, and neither left. A contact's `add` changed nothing, and his message reached neither.

**Cause,** by reading. Since VC7's fix, a device with a sibling takes an ended group's members to be unknown. So each leaves the decision to the other.

**Tried.** Showing the request again, where a device cannot decide, failed `a_declined_request_stays_declined_on_every_device_unless_a_contact_asks`, and was undone. A device could instead record whether it took its contacts from the ended group.

**Test.** [`dc6_an_ended_group_hides_a_contacts_messages.py`](../../audit/bugs/carrying/dc6_an_ended_group_hides_a_contacts_messages.py), expected to fail.

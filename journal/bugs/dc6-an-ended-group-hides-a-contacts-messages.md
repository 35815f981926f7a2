# Once an accepted group has ended, a declined group hides a contact's messages

Bug: DC6

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** Ana had two devices, and had left an accepted group. She declined Sam's group, and he added her again. Both devices hid it, and neither left. A contact's `add` changed nothing, and his message reached neither.

**Cause,** by reading. Since VC7's fix, a device with a sibling takes an ended group's members to be unknown. So each leaves the decision to the other.

**Fix.** A request is [either left or shown](fc3-an-old-decline-kept-her-in-a-group-unseen.md), and no device waits for another. One that cannot tell shows it, and a device that has left it then tells that one.
An ended group leaves doubt only on a device that left it while another of hers stayed.

**Cost.** A device that lacks one of her groups shows a stranger's repeat until another device has declined it.

**Tests.** `a_decline_is_not_remembered`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.

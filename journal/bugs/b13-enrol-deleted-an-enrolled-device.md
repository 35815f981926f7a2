# `enrol` deleted an enrolled device

Bug: B13
Found by: the independent test of upgrades at `414cbc76`

Repeating `enrol` at a relay of another version deleted a device that the relays had let in.

**Cause.** Any rejection of a device with no group was taken for a refusal of its invitation. The web app offered to erase it too.

**Fix.** Both ask `Device::is_invitation_refused`, which needs a verdict on the invitation, and a device that has never seen itself listed.

**Test.** `repeating_enrol_at_a_relay_of_another_version_keeps_the_device`.

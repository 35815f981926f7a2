# A request that was paused before an upgrade expired

Bug: SD4

Found by: the independent test of the operator's tools at `5af2dfa2`.

Open: If the disks get too full for files in the month after an upgrade, or the device is not upgraded, messages of a request that an earlier release left paused for weeks can expire unread.

**How it showed.** A `414cbc76` device paused a request of 12 MB on day 13, and it and the relays were upgraded that day. On day 33 it accepted, and read 70 of 100 messages.

**Cause.** Only this release's devices log the hold that fixed [FC1](fc1-a-paused-request-expired-during-an-absence.md), and an upgraded shard began with none.

**Fix.** The upgrade counts as a hold, dated by the earlier release's last entry. It covers all that was kept then. While the disks are so full that files are refused, it reaches back only 16 days, like a device's.
A device that goes on running the earlier release asks for no hold after that, and has [M17](m17-a-paused-request-loses-messages.md) until it is upgraded.

**Tried.** That release's devices left records of any age, so we first held all that was kept, whatever the room. That filled disks of the advised size, and stopped every message ([HD2](hd2-the-upgrade-filled-the-disks.md)).

**Proof,** that the rest is a choice between this bug and HD2. An earlier release's relays store no cursors, and its devices told them nothing of what they had left. So any record that is kept at the upgrade may be owed to a device that returns 30 days later.
On disks with room for less than 62 days, the relays must then drop some such record, or refuse new messages for up to a month. They drop only those that are over 30 days old, and that a device had already left for 16. Larger disks avoid both.

On real relays, a device paused a request on day 28, was upgraded, and accepted on day 56. It read 70 of 100 messages with a hold of 16 days, and now reads all.

**Cost.** History grows once to about 62 days where there is room, and otherwise to 47.

**Tests.** `an_upgrade_holds_what_an_earlier_releases_devices_may_have_left` and `it_does_so_even_if_they_had_left_it_for_four_weeks`. `it_holds_those_four_weeks_even_on_disks_that_are_filling` is expected to fail.

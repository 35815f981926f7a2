# A request that was paused before an upgrade expired

Bug: SD4

Found by: the independent test of the operator's tools at `5af2dfa2`.

Open: Messages of a request that an earlier release had left paused for over 16 days can still expire unread after the upgrade.

**How it showed.** A `414cbc76` device paused a request of 12 MB on day 13, and it and the relays were upgraded that day. On day 33 it accepted, and read 70 of 100 messages.

**Cause.** Only this release's devices log the hold that fixed [FC1](fc1-a-paused-request-expired-during-an-absence.md), and an upgraded shard began with none.

**Fix.** The upgrade counts as a hold, dated by the earlier release's last entry. Like a device's, it reaches back 16 days.
A device that goes on running the earlier release asks for no hold after that, and has [M17](m17-a-paused-request-loses-messages.md) until it is upgraded.

**Tried.** That release's devices left records of any age, so we first held all that was kept. That filled disks of the advised size, and stopped every message ([HD2](hd2-the-upgrade-filled-the-disks.md)).

**Cost.** History grows once to about 47 days.

**Tests.** `an_upgrade_holds_what_an_earlier_releases_devices_may_have_left`. `it_does_so_even_if_they_had_left_it_for_four_weeks` is expected to fail.

# A request that was paused before an upgrade expired

Bug: SD4

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** A `414cbc76` device paused a request of 12 MB on day 13, and it and the relays were upgraded that day. On day 33 it accepted, and read 70 of 100 messages.

**Cause.** Only this release's devices log the hold that fixed [FC1](fc1-a-paused-request-expired-during-an-absence.md), and an upgraded shard began with none.

**Fix.** The upgrade counts as a hold, dated by the earlier release's last entry. That release's devices left records of any age, so it holds all that was kept then, for 31 days.
Holding only 16 days, as a device does, would have taken less room, and still lost a request that was older.
A device that goes on running the earlier release asks for no hold after that, and has [M17](m17-a-paused-request-loses-messages.md) until it is upgraded.

**Cost.** Nothing expires for 31 days after an upgrade, so history grows once to about 62 days. A shorter period with `--accept-loss` shortens that too.

**Test.** `an_upgrade_holds_what_an_earlier_releases_devices_may_have_left`.

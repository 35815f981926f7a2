# Until an upgrade is finished, a new device in many groups may never settle on a thin uplink

Bug: ZE2

Found by: the independent test of the fixes that followed `598afa08`.

Open: Until an upgrade is finished, a new device in many groups may never settle on a thin uplink.

**Steps.** The relays run `598afa08`. A device of this release, in many groups, runs `status` on a thin uplink, and uploads its cursors over and over. The controls are a device of `598afa08`, a wider uplink, and relays of this release.

**Fix.** None has been tried.

**Test.** `audit/bugs/durability/ze2_offers_are_asked_for_without_end_on_a_thin_uplink.py`, expected to fail.

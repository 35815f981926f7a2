# Until an upgrade is finished, a new device in many groups may never settle on a thin uplink

Bug: ZE2

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** Until an upgrade is finished, a new device in many groups may never settle on a thin uplink.

**Steps.** The relays run `598afa08`. A device of this release, in many groups, runs `status` on a thin uplink, and uploads its cursors over and over. The controls are a device of `598afa08`, a wider uplink, and relays of this release.

**Fix.** The cause was in `ask_for_offers`. A relay of version 6 does not say where a Hello's offers end, so the device asks again, with all its cursors. It repeated that every 5 s under a new id, and took only the answer to the latest. So if the cursors took over 5 s to upload, no answer ever counted.
A repeat now keeps its id, sends only the part that is unanswered, and doubles its wait. Each part has an id of its own, or the answer to a repeat would pass for that of the next part.

**Test.** `a_request_for_offers_that_is_answered_late_is_answered_all_the_same`, and `audit/bugs/durability/ze2_offers_are_asked_for_without_end_on_a_thin_uplink.py`.

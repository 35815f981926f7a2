# A relay that devices cannot reach stops all evictions

Bug: HD4

Found by: the independent test of the fixes at `e6414bd8`.

Open: If all the relays that devices can reach are full, and one that they cannot reach has room, new connections are shut out; nothing is lost.

**How it showed.** Two relays were full of idle devices, and a firewall closed the third's port. A sender was still shut out after 130 s.

**Cause.** Since N436's fix an idle device gives way, but only if no relay reports room.

**Not reached.** A relay could count as having room only while devices arrive there.

**Test.** [`hd4_an_unreachable_relay_stops_evictions.py`](../../audit/bugs/core/hd4_an_unreachable_relay_stops_evictions.py), expected to fail.

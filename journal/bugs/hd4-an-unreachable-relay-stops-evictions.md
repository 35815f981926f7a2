# A relay that devices cannot reach stops all evictions

Bug: HD4

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** Two relays were full of idle devices, and a firewall closed the third's port. A sender was still shut out after 130 s.

**Cause.** Since N436's fix an idle device gives way, but only if no relay reports room.

**Fix.** Room elsewhere counts only while devices arrive there. If the relays with room have gained none 15 s after a newcomer was turned away, a full one evicts as if there were no room, until they gain one.

**Cost.** Newcomers still wait those 15 s. If one that was turned away never dials again, the next may evict an idle device needlessly, which then moves.

**Test.** `another_relays_room_counts_only_until_this_one_has_long_been_full`, since [HE7](he7-a-site-that-cannot-reach-the-relay-with-room.md) changed the sign. [`hd4_an_unreachable_relay_stops_evictions.py`](../../audit/bugs/core/hd4_an_unreachable_relay_stops_evictions.py) now holds on real relays.

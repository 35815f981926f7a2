# Full relays shut out a site that cannot reach the one with room

Bug: HE7

Found by: the independent test of the fixes to relays at `ea4ca490`.

**How it showed.** If all the relays that one site can reach are full, while other devices keep connecting to one that has room, that site's new connections were shut out; nothing is lost.

**Cause.** Since the fix of [HD4](hd4-an-unreachable-relay-stops-evictions.md), a full relay evicts idle devices once its referrals have gone unheeded for 15 s. Any device's arrival elsewhere counts as heeding them. A sender was shut out for 130 s.

**Fix.** A relay goes by its own state. One that is nearly full refers its devices to those with room, and so soon has some if they can get there. If it has had none through 15 s of turning devices away, it evicts.

**Cost.** A relay with under forty places refers nobody, so two newcomers that come 15 to 30 s apart may evict an idle device needlessly.

**Test.** `another_relays_room_counts_only_until_this_one_has_long_been_full`, and on real relays [`he7_hd4_remains_if_others_reach_the_relay.py`](../../audit/bugs/restores/he7_hd4_remains_if_others_reach_the_relay.py).

# Full relays shut out a site that cannot reach the one with room

Bug: HE7

Found by: the independent test of the fixes to relays at `ea4ca490`.

Open: If all the relays that one site can reach are full, while other devices keep connecting to one that has room, that site's new connections are shut out; nothing is lost.

**Cause.** Since the fix of [HD4](hd4-an-unreachable-relay-stops-evictions.md), a full relay evicts idle devices once its referrals have gone unheeded for 15 s. Any device's arrival elsewhere counts as heeding them. A sender was shut out for 130 s.

**Not reached.**

**Test.** [`he7_hd4_remains_if_others_reach_the_relay.py`](../../audit/bugs/restores/he7_hd4_remains_if_others_reach_the_relay.py), expected to fail.

# An idle relay that was cut off reset dials, as if its link were full

Bug: XP42

Found by: `a_relay_that_is_cut_off_sends_its_devices_away_until_it_is_back_in_touch`, which failed now and then on a busy machine.

**How it showed.** The dial was reset just after its ClientHello, so the device was not told why, nor where to go.

**Cause.** A relay closes a refused dial before TLS if its link is full, which it took to mean that it had a write limit. Late heartbeats can set one, and a relay that hears no peer keeps its last, as a link may be too full for heartbeats.

**Fix.** The link counts as full only if the gateway has used all that the limit allows for the last second.

**Test.** `a_limit_binds_only_while_all_of_it_is_used`.

# A fallback address that is set later is in no clerk's invitations

Bug: XW2

Found by: the independent trial of a pilot at `598afa08`.

**How it showed.** A fallback address was set after the clerk had enrolled. Once the first relays were replaced, the people whom she had invited since, and their recovery codes, found no relay.

**Cause.** A device learned the address only from its own invitation, and a clerk copies her device's list.

**Fix.** A relay's Ready has the address. A device keeps earlier ones too, so no relay can take one away, and links name the latest. A clerk takes her device's list again before she signs.
The list of relays could not carry it: that is sent only if its digest differs, and 0.2.0's devices leave the address out of theirs.

**Cost.** The address's length and three bytes, in each greeting by a relay.

**Tests.** `a_link_has_the_latest_fallback_address_and_a_device_keeps_the_earlier_ones`, and [the first case](../../audit/bugs/pilot/xw2_a_clerks_invitations_lack_the_fallback_address.py).

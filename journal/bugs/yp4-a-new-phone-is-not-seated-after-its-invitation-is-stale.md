# A new phone is not seated once its invitation is 30 days stale

Bug: YP4

Found by: the review of what the guides admit at `598afa08`.

Open: If no member of a group connects until 30 days after a new phone's invitation has expired, their messages pass it by until it is added by hand.

**How it shows.** A person replaces her phone, and no member of a group connects until 30 days after her invitation has expired. What they then write passes her by, with no warning, until one of them adds her by hand. Her `status` stops listing the group as awaited.

**Cause.** Members take a seat as due only until `Grant::seat_by_ms`. When a phone enrolled is a relay's word, so without that bound an invitation that was never used would let a captured relay into her groups for ever.

**Why it stays.** Every member judges commits by that rule, those of 0.2.0 too, so relaxing it would split a group during an upgrade. A member who may add could seat such a phone as an ordinary addition, once a majority of the nodes has attested when it enrolled. That was not built.

**Test.** `a_new_phone_is_seated_however_long_every_member_stays_away`, expected to fail.

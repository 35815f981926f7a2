# A relay's reason for a refusal had no limit

Bug: N55

Found by: reading; by whom is not recorded.

**How it showed.** It was found by reading, and the test then showed a device keeping all 128 KB of such a reason. The web app shows it whole, in a banner or in the list of groups, and one letter
with 64,000 combining marks takes Chromium about 9 s to lay out. So a hostile relay could freeze the page at every start.

**Cause.** Members' words were cut before they were laid out, but a relay's were not.

**Fix.** A device keeps only the first 500 bytes of a refusal's detail, from the moment that it arrives.

**Cost.** None for honest relays, whose reasons are one sentence.

**Test.** `a_relays_reason_for_a_refusal_is_cut_short`.

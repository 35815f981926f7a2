# A lying edge could keep its devices for good

Bug: EG2

Found by: [the independent check of edges](../runs/checking-the-promises-with-edges.md).

**How it shows.** The guide says that devices leave a captured edge within 40 minutes. One that sends Stalled and Resumed every 50 ms kept its device past that, and so could withhold its messages after being revoked.

**Cause.** The device kept its link until a relay answered. A link that resumes, or challenges again, calls off all dials.

**Fix.** A minute after its stay has ended, a device drops the edge, whatever state the link is in. If a relay then turns it away to an edge, a new stay begins.

**Test.** `an_edge_that_keeps_calling_off_a_devices_dials_loses_it_all_the_same`.

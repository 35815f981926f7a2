# One device killed the relays of a restored cluster

Bug: XG1

Found by: the independent test of the guards at `598afa08`.

**How it showed.** A device made up a frozen group of 397,000 facts, got its permit, and asked for it 3,000 times more, in 47 bytes each. Every relay grew from 60 MiB until it aborted at its limit of 3 GiB.

**Cause.** The permit of 3.2 MB was built again for each request, and only the request's own bytes were charged.

**Fix.** An answer is charged to its person for the size of the group before it is built. See [the decision](../decisions/frozen-groups-are-paid-for-by-their-reporters.md).

**Test.** `a_flood_of_small_requests_for_a_large_permit_is_answered_within_a_cap_on_memory`, and the script, whose relays have a limit on memory. The table of costs had a row for `LastKnown`, but its flood went to a cluster that had never been restored, which refuses them all. It now goes to a restored one.

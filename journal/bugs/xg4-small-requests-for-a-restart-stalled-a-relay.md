# Small requests for a restart stalled a relay

Bug: XG4

Found by: the independent test of the guards at `598afa08`.

**How it showed.** A device made up a group with 65,000 witnesses, and asked for its restart 500 times a second. Each relay used a whole core, and other people's messages were unconfirmed after 10 s.

**Cause.** Each request was logged, and had every node look every witness up in the directory.

**Fix.** A request pays for the group that it has the nodes walk, on every node. Under the same flood a relay uses 0.07 of a core, against 0.06 in the control. See [the decision](../decisions/frozen-groups-are-paid-for-by-their-reporters.md).

**Test.** `requests_for_a_restart_are_charged_for_the_witnesses_that_they_visit`.

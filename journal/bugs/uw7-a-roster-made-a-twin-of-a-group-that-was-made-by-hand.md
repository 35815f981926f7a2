# A roster made a twin of a renamed group that was made by hand

Bug: UW7

Found by: the independent test of the clients at `3a89e705`.

**How it showed.** A clerk made "Night shift" by `create`, removed Cy, and renamed it. A roster with the old name then made a second group, with Cy in it.

**Cause.** The device remembered only the names that a roster had used.

**Fix.** It notes the name of each group that its user has accepted and administers, when it starts and at each new epoch or name. They travel as [those of rosters](zh6-a-roster-still-makes-twins-on-another-device.md) do.

**Test.** `a_roster_makes_no_twin_of_a_renamed_group_that_no_roster_had_used`.

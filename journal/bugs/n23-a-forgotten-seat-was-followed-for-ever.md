# A device whose idea of the time was wrong never learned that its seat had been forgotten

Bug: N23

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In two simulated runs a phone repeated a refused Follow until the end. One stayed a member of a group that it had been removed from.
The other, a backup that was made just as it founded a group, stayed in the state `creating`, and its messages never ended.

**The cause.** A device believed that its seat had ended and been forgotten only if its last record had expired by the time in its Ready. That time lags
while the relays' clocks are still agreeing. And a founder's first time is by its own clock, which may be far ahead.

**The fix.** It also believes it, after the same twelve refusals, unless its own clock shows that it had read the whole log within half of retention. That gives a lying relay
nothing, as the same test already decides whether a Gap is believed.

Runs with the same flags also failed when a phone never entered a group that was disbanded and forgotten while it was away. That was the checker's fault:
it excuses a seat whose end has expired, but knew only of ends by a commit.

This rule includes the one for founders in [N34](n34-a-creation-that-never-ended.md), whose tests are unchanged.

**The cost.** None.

**The test.** `a_device_learns_that_its_seat_is_forgotten_although_its_idea_of_the_time_is_wrong`.

The checker's change was checked independently, by reading. It ends a seat only at the log's last record, and excuses it only once that may have expired. It does not count founders other than the creator, nor
ask which seat a Removal was for, so in those cases it can take a group for over too soon. Otherwise it is as strict as before.

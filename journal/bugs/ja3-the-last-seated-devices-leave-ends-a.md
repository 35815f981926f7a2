# The last seated device's leave ended a group in silence

Bug: JA3

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** A clerk made a group for somebody who had yet to enrol, and left. In a group of two, one recovered her phone and the other connected only to leave. Neither newcomer ever got the group.

**Cause.** The last device takes the group's keys with it, and nothing looked at who else had a place.

**Fix.** If [the leader is looking for a committer](k15-members-who-connect-only-briefly-never-seat.md), the last device commits before it leaves. If people with no device would still lose the group, and its owner may remove them, the leave is refused and names one. Anybody else must be able to leave, and nobody can hand keys to a device that does not exist.

**Cost.** In a group of at most four devices that awaits somebody, a leave waits for the backlog.

**Test.** `the_last_device_seats_a_recovered_phone_before_it_leaves` and `the_last_device_does_not_leave_while_its_owner_keeps_a_place_for_somebody`.

# A connected device that missed a departure does not learn that its group is forgotten

Bug: N41

Found by: a run of the simulator with harsher faults; by whom is not recorded.

**How it showed.** In a simulation with `HAWSER_HARSH=churn,people,strict,days,backups`, a phone sent Asks without end, and each was refused as `NOT_A_MEMBER`.

**Cause.** A departure had expired unread, so the phone did not know that the next one ended the group. The relay logs the end again for a member that asks, but a month passed first. The phone's Follow was
then answered just before the relay forgot the group. Only a refused Follow or Enter ends a seat, and the phone sends no more of those on that connection.

**Fix.** A device whose Asks keep being refused for want of a seat follows the group again, if an honest relay could have forgotten it. That is so if its own departure is in the log. It is also so if the
last record that it read is old enough to have expired, and it knows of a departure or has skipped records. A refused Follow then ends the seat in the usual way, and raises no alarm.

**Cost.** In just those states, a lying relay can end a connected device's seat without an alarm. It could already do that to one that had been away.

**Test.** `a_connected_device_learns_that_its_group_is_forgotten_though_it_missed_a_departure`. It supplies the refusals that the simulated relay gave, and now also demands that no alarm is raised.

# A connected device that missed a departure does not learn that its group is forgotten

Bug: N41

**How it showed.** In a simulation with `HAWSER_HARSH=churn,people,strict,days,backups`, a phone sent Asks without end, and each was refused as `NOT_A_MEMBER`.

**Cause.** A departure had expired unread, so the phone did not know that the next one ended the group. The relay logs the end again for a member that asks, but a month passed first. The phone's Follow was
then answered just before the relay forgot the group. Only a refused Follow or Enter ends a seat, and the phone sends no more of those on that connection.

**Not fixed.** Following again after repeated refusals of an Ask would end the seat. But the device was up to date a moment ago, so it would also accuse an honest relay of an early gap. That rule has to change first.

Open: A device that connects just as the relays forget a group whose end it has missed goes on waiting in that group for as long as the connection lasts.

**Test.** The expected failure is `a_connected_device_learns_that_its_group_is_forgotten_though_it_missed_a_departure`. It supplies the refusals that the simulated relay gave.

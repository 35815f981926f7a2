# An unwatched phone could miss a push

Bug: UW1

Found by: [the independent check of the promises](../runs/checking-collectors-and-the-changed-checks.md).

**How it showed.** At `a286b264`, 6 of 150 seeds failed with `HAWSER_HARSH=unwatched,strict` and `--people --direct`, among them 740110.

**Cause.** A phone that is asleep but connected reads what it is woken for, and says so only as it leaves. Its relay repeats that to a new leader, but if that relay fails, nobody does.
The group's one push then went on standing for every later message.

**Fix.** The log has the connection of such a phone, until its last report or its Sleep. A push to it stands only if it is later than the last time that the leader saw that relay come or go, and than the leader's own start.
That needs no further entry or request, and any leader can work it out.

**Cost.** A relay's failure can repeat one push for each group of its sleeping phones. Each change of a peer's liveness has the leaders review their subscribers, in slices.

**Left.** A visit from which no report ever reached a log, on a relay that then fails, is unknown to every leader. The earlier push still stands.

**Rejected.** Having such phones report their reading would push for every message. Having each new leader arm every group would repeat pushes to all who are offline.

**Tests.** `a_push_to_a_connected_device_stands_only_until_its_relay_fails`, and `a_relay_s_failure_repeats_no_push_to_a_device_that_had_left`.

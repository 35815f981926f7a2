# A lost edge silences a group for a phone that subscribed while asleep

Bug: XE1

Found by: the independent test of edges at `598afa08`.

**How it showed.** A phone first subscribed while asleep, read what it was pushed, and its edge was killed. It got no push for the next message.

**Cause.** The gateway owed a Sleep after any PushReport, and the feeder only after one that said `awake`.

**Fix.** Both ask `calls_for_sleep`.

**Tests.** `a_device_that_subscribed_while_asleep_is_reported_gone_if_its_edge_dies`, and [the first case](../../audit/bugs/edges/xe1_a_lost_edge_silences_a_group_for_a_phone_that_subscribed_asleep.py).

# A short visit left a group silent

Bug: N250

Found by: an independent check of [push](../decisions/push-is-derived-from-the-log.md) under load, with `population.push`.

The fix is in [`state/push.rs`](../../crates/sequencer/src/state/push.rs).

**How it showed.** With no fault, one device in a run got no push in the 12 s after a visit of under 3 s. That run was not repeated. We made such visits common instead:
1,000 devices for 45 s, with `churn.online_s = 1` and `population.online = 0.1`. Each miss was then traced by its device's visits, reads and pushes. Each column is one run.

| Misses in which | Before | After |
|---|---|---|
| The device left within 25 ms of reading its backlog | 13 | 1, whose push came as it was leaving |
| The group had been pushed since the device last read, and no visit since had lasted over 171 ms | 30 | 26 |
| The push came during a visit that was too short to connect, or at its very end | 4 | 3 |

**The first kind.** The table shows this fix alone. A device gets its backlog half a round trip before its first report reaches the relay. If the link broke then, it had read everything, while the leader held that it had never returned.
Ready now says whether the device has a subscription, and the gateway tells the leader of the end of every such connection. If a group is waiting for the device's return, the leader logs its last report again, at a report's price in tokens.
A Sleep for every connection would have needed no field, but would cost a request for each device that uses no push.

**The second kind.** Connecting takes about 165 ms there, so the relays never saw those visits, and the group's one push was already spent. In the cases that we read,
it came just after a visit, as a push does for what a device has read but not reported. The checker excuses that within one absence, but not across a visit that failed to connect. The third kind is the checker's alone.

**The rule.** A push stands for a group's later messages only if the device cannot have read its message. When the leader presumes that a device is asleep, because its connection has closed or fallen silent,
the log keeps that time. A push for an alert from before then leaves the group armed. That is judged when the push's end is applied, so it holds across a failover, and for a push that was on its way during the visit.

It costs at most one more push for each group and absence, and none for an app that says that it is going to sleep. Withholding the doubtful push instead would lose it whenever the device had not read the message.

**Tests.** `a_visit_that_ends_before_its_first_report_arrives_counts_as_a_return`, `a_push_that_outlasts_an_unreported_visit_does_not_stand_for_later_messages`,
and `a_push_for_a_message_that_was_read_does_not_stand_for_later_ones`, which was an expected failure.

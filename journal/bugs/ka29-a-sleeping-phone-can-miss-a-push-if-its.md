# A sleeping phone can miss a push if its relay fails, and pushes cover only 4,096 groups

Bug: KA29

Found by: the review of the journal at `598afa08`.

Open: A sleeping phone can miss a push if its relay fails just as it connects.

**Pushes covered only 4,096 groups. That is fixed.** A leader's review of a device stopped after so many of its seats, ended ones included, so after a failover the rest were never pushed. It now goes on in slices. A report still lists 4,096, muted ones first, and the rest count as unlisted groups do.

**What is open.** A group is pushed once until its device returns. If a phone connects, reads, and is suspended, and its relay fails before either its report or its Sleep has left, no leader knows of the visit. The earlier push then stands for later messages, until the phone next connects. Nothing is lost.

**Why it has no fix yet.** To every surviving node, that is the same as a phone that never connected, so relays alone can only repeat pushes to all who are offline at each failure. `a_relay_s_failure_repeats_no_push_to_a_device_that_had_left` forbids that. A device could show no backlog until its report is saved, but then it would read nothing while its own shard has no leader. Neither was built.

**Tests.** `a_device_is_woken_in_more_groups_than_a_report_lists`, and `a_visit_that_only_a_failed_relay_knew_of_counts_as_a_return`, which is expected to fail.

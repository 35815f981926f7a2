# A leader whose archive hung kept its shards

Bug: R12

Found by: the independent review of `48cb672` (the simulators; consensus).

**How it showed.** When a leader's reads and writes of fragments hung while its log went on, its shards stopped taking messages
as soon as their backlog was full. And a relay whose sync hung left the cluster after a minute, but never exited.

**Cause.** Only the log's writes counted towards a node's fitness to lead. On the way out, the relay waited for every thread, the hung one included.

**Fix.** A node whose oldest archive job is over 20 s old is unfit, exactly as with a slow log, and hands over its shards. The existing rule that
an unfit node keeps them while most others are unfit too stops leadership from circling in an overload. Once the disk has failed the log's threads
are not waited for, and the relay's other threads get five seconds.

**Cost.** A leader whose jobs are only starved for 20 s hands over too, which stalls its shards for a moment. Shards can still stop for up to those 20 s.
The kernel may keep an exited process until its hung call returns.

**Tests.** `a_leader_whose_archive_has_hung_gives_way`, `a_node_whose_disk_has_failed_ends_without_waiting_for_a_hung_write` and
`a_failure_is_returned_though_another_thread_hangs`.

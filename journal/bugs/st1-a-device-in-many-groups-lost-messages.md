# A device in over 4,096 groups never read the rest

Bug: ST1

Found by: the stress runs at `f1688e7b`.

**How it showed.** A clerk made 4,000 groups and was added to 120 more. Some were set aside at every connection, so their messages expired although she connected weekly.
`send` there never went, and a roster that crossed the limit said that no relay had answered.

**Cause.** A gateway refused, for good, each Follow beyond `limits.subscriptions`.

**Fix.** The limit now applies only to cursors that show no seat, and that refusal is temporary. It never was what bounded memory: 16 devices with 8 connections each reached a person's budget of 64 MiB,
which still applies, at 128 bytes a group. But a session's subscriptions are a sorted vector, so made-up groups must not be free.

Two more limits lay behind it, and were found by reading.

- A Hello or an Offers named 6,144 groups. The relay offered the others' seats again, oldest first, so 256 of them by one adder hid that adder's new group. Offers now covers a range of groups, and a device asks for each in turn.
- Every Follow went at once, and a relay ends a connection after some 20,000 refusals. Beyond the first 6,144, groups now follow at 500 a second, the longest unread first. One in which the user is waiting does not wait.

**Rejected.** Having groups take turns on 4,096 places would have delayed live messages, and needed a rule for evicting in every state of a feed. A higher limit only moves the loss.

**Cost.** A device in over 8,192 groups holds more than its 64th of the person's budget, so it is the first to lose its connection if a thief [fills that](n17-a-thief-had-the-owners-connection-ended.md). Pushes still cover 4,096 groups.

**Tests.** `the_limit_on_subscriptions_keeps_no_member_from_its_groups` and `a_device_in_more_groups_than_a_hello_names_follows_all_and_joins_a_new_one`.

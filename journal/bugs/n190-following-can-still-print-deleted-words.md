# Following can still print deleted words, and an edit hid a short-lived message

Bug: N190

Found by: an independent tester of the fix of N153.

Fixed by [judging each group by itself](../decisions/catching-up-is-per-group.md). What follows was written before that.

**How it showed.** There are three cases.

1. A `read --follow` was paused for 3 s, while Ana sent a message that lasted 2 s and edited another. It printed a gap, and the words were erased unread. [N153's fix](n153-following-printed-what-was-gone.md) caused that.
2. A `read --follow` ran beside `notify` or a second follower, and both lost their relay. Ana sent a message and 6,000 more, and deleted the first. The follower then printed it, which breaks promise D63. Alone, it did not.
3. `notify` printed a message whose deletion came 600 messages later, although the device had both.

**Cause.** In the first, the 10 s of grace decided only whether to fold the timeline. An edit or a deletion has it folded too, and that erased by the present time. In the second, only the process that holds the device knows that a backlog is coming. In the third, `Alerts` folds at most 256 entries together, and does not wait for a backlog.

**Fix.** The first is fixed: a follower folds by the time at which its grace begins.

**Cost.** Such a fold leaves on the disk what ran out in the last 10 s, until the next one.

**What is left.** No fix has been built for the other two. The second needs the processes to share how far a backlog has come, through the store. The third needs that too, and a bound on what `notify` holds back. By reading, `chat` shares the second, and the third for its other groups.

**Tests.** `an_edit_of_another_message_does_not_hide_one_that_has_just_run_out` fails without the fix. `notify_prints_nothing_that_is_deleted_later_in_a_backlog` is expected to fail. The second case has no test, as it depends on a race between two processes.

**Attacked independently** on real relays. Nothing new was found.

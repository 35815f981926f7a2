# A device that connected every day lost its other groups' messages

Bug: V14, F18

Found by: the independent tests of devices and of leads at `414cbc76`.

With a round trip of 80 ms, a daily `send` or `read` of one group exited with 0 for 36 days. Hundreds of messages expired in each of eight other groups, and in four of them even that day's could not be read.

**Cause.** A command stayed only for the group that it named, and ended before any suspended backlog was followed again. Commits were fetched for four groups at a time, always the same four first, so the others lost a commit.

**Fix.** Commands, `Client::close` and the bindings' `stop` [stay for every overdue group](../decisions/every-connection-pays-the-oldest-debt.md). Groups fetch commits in the order of their oldest unsaved one, which helps the web app too.
A command warns of each group that it leaves overdue, and, connected or not, of each that has gone unread for half the retention period.

**Tests.** `whatever_connects_reads_other_groups_old_backlogs_or_warns_of_them` and `each_connection_first_fetches_the_commits_that_the_last_had_no_time_for`.

# Connections of 64 KiB never reached the commits

Bug: K10

Found by: the review of known bugs that were never listed, and shown by the independent test of leads at `414cbc76`.

A device connected six times in a month, and each connection died after 64 KiB. It read 22 old messages each time, and never the one commit. That expired, and no later message could be read.

**Cause.** Every connection began with 64 KiB of messages, and only then fetched commits.

**Fix.** If some group has gone unread for a fifteenth of the retention period, a connection begins with 8 KiB of messages, and its first page of commits has 4 KiB in place of 32.
The times that the device already saves tell this, so no format changed. A limit of one byte was considered and not built: it would cost every small backlog another round trip after a weekend.

**Cost.** After two days away, a backlog of 8 to 64 KiB takes up to two more round trips, and many commits take up to three more.

**Test.** `commits_that_are_days_old_are_saved_on_connections_that_carry_very_little`.

# A storage limit deleted the last copy of a file, and kept older messages

Bug: WA4

Found by: the independent test of the fixes to storage and the web app.

A file that the relays had dropped was deleted before 250 older messages, with no gap.

**Cause.** Both drivers took every copy for one that can be fetched again.

**Fix.** Only a copy whose message is newer than `Device::file_horizon_ms` goes first. Any other goes with its message, by age. The horizon is a day or two short of the relays' retention.

**Test.** `the_last_copy_of_a_file_outlasts_older_messages` and `a_limit_takes_older_messages_before_the_last_copy_of_a_file`.

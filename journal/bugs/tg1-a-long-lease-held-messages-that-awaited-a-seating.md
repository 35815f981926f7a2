# A slow admin's long lease held messages that waited for a seating

Bug: TG1

Found by: the independent test of the fix for [UC1](uc1-a-slow-admins-commit-never-won.md), which caused it.

**How it showed.** A member enrolled a phone during a slow admin's long lease, in a group of 4,000. Everybody's `send` waited until that ended, for up to 23 s.

**Cause.** Only a removal cut the lease short, but messages that wait for a seating need a turn too.

**Fix.** The time for a long path ends as soon as another member's messages wait for a seating, or a rejoin waits.

**Test.** `the_time_for_a_long_path_holds_up_no_message_that_waits_for_a_seating`.

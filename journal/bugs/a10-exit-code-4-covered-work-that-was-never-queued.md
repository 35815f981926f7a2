# Exit code 4 covered work that was never queued

Bug: A10

Found by: the independent review of `48cb672` (the promises, checked from outside; devices; races between requests).

**How it showed.** Exit code 4 tells a script that the work is queued and must not be repeated. `hawser send` was given 602 lines while no relay answered,
of which the second was too long. It exited with 4, and one line arrived. `hawser devices share` exited with 4 on full disks, and the new
device ended up in one of four groups.

**Cause.** `send` returned the timeout of the first line, and forgot the failure that had stopped it reading. `devices share` queued each group's
addition only when the last was done.

**Fix.** `send` reports the failure with its own exit code, says how many messages are queued, and with `--json` prints a line for each of them. It
also queues the lines before one that is not UTF-8, however they were batched. `devices share` queues every addition before it waits for any, and exits with 4 only if none has been refused.

**Cost.** `send --json` has a new kind of line.

**Tests.** `send_does_not_say_that_all_is_queued_when_a_line_was_turned_down` and `sharing_that_is_said_to_be_queued_is_queued_for_every_group`.

**After a leave.** `send` after `leave` also exited with 4, and the message was never sent, as a device took requests until its seat had ended. A device that has
asked to leave, or whose departure is logged, now turns down messages and changes on the spot, with `CommandError::Leaving`. Only a removal may still go ahead of a queued
leave. The test is `a_device_that_is_leaving_takes_no_message`. `the_promises_hold_through_random_crashes_churn_and_failovers` and the load generator no longer give a
leaving device the commands that it would turn down.
Checked independently: the test of random crashes omits only commands that would now be turned down, and its checks are unchanged.

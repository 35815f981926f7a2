# A database that was locked or full for a moment ended a client for good

Bug: YC3

Found by: the independent test of the apps and bindings at `598afa08`.

**How it showed.** After two seconds of a full disk, or a suspended command that held a transaction for 30 s, every call of a running program failed for ever.

**Cause.** Any error in the driver's loop ended its thread.

**Fix.** Those two faults now end only the session, as a crash would, and fail the calls that are waiting. A call whose effect had been saved still succeeds. The next command loads the device again, and so does a back-off of 0.25 to 8 s. Other errors of the database still stop the client, as a failed sync leaves the disk's state unknown.

**Test.** `calls_fail_while_the_disk_is_full_and_work_once_it_has_room` and `calls_fail_while_another_process_is_in_a_transaction_and_work_afterwards`.

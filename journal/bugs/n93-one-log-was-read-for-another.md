# A thread that read two logs was given one's entries for the other's

Bug: N93

Found by: a test that failed now and then; by whom is not recorded.

**How it showed.** A test of the witness waited in vain for a lone node, which had set its sound log aside as damaged. Of 40 runs that each opened eight logs in turn on one thread, 10 failed so. With a thread for each log, none of 40 did.

**Cause.** `raft-engine` caches the last block that each thread has read, by its file's number, its offset and its length, and not by its log. The first blocks of two new logs often agree in all three.
A relay has one log, so this could only fail tests and other programs that run several nodes.

**Fix.** A thread reads only the first log that it is asked to read. For any other, the read is made on a new thread.

**Cost.** None for a relay.

**Tests.** `one_thread_can_read_two_logs_whose_records_lie_alike` fails without the fix. `entries_can_be_read_while_a_purge_moves_them` now runs each of its cases on a thread of its own, since it sets off the purge from the reading thread. Its assertions are the same.

**Independent check.** Nothing was found by reading. The changed test is as strict as before: it still asserts that each purge has happened, and a thread's panic still fails it.

# A clean restart on a full disk cost a relay its votes

Bug: C5

Found by: the independent test of the core at `414cbc76`.

**How it showed.** A relay whose log was waiting for room was stopped with SIGTERM, and started with no votes. After `kill -9` it kept them.

**Cause.** A stop gives up the waiting write, and the log's thread took that error for a failed disk, and destroyed the restart marker.

**Fix.** The marker stays if the write was given up for lack of room. Nothing had been promised on it.

**Test.** `a_relay_that_is_stopped_while_its_log_waits_for_room_keeps_its_votes`.

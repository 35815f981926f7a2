# A restored device whose first command was refused did not rejoin

Bug: F22

Found by: the independent test of the leads from a review of the design at `414cbc76`.

**Cause.** Only a command that had succeeded stayed for the other groups.

**Fix.** Any does, unless it has given up on the relays. See K9.

**Test.** `a_restore_that_leaves_no_trace_is_found_in_the_log_even_by_a_command_that_fails`.

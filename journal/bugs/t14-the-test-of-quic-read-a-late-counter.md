# The test of QUIC read a counter before the relay had published it

Bug: T14

Found by: running `make test` twice on a fresh clone of `414cbc76`. Both runs failed, and the test failed in 11 of 20 runs by itself.

**Cause.** The test compared the relay's count of sent packets before and after a command. A gateway publishes its counts only now and then, so the count had often not moved. The test then repeated `create quay`, which is refused the second time.

**Fix.** The command stays connected until the relay counts one connection, and the test then requires that to be a QUIC one. That is stricter: packets of a handshake that lost the race, or of the earlier `enrol`, satisfied the old check.

**Test.** `the_command_line_uses_quic_and_leaves_no_connection_behind` passed 30 of 30 runs.

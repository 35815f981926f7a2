# Exit codes that were not true

Bug: A14

Found by: the independent review of `48cb672` (the promises, checked from outside; devices).

**How it showed.** With its output piped to a reader that stopped early, every command exited with 0: `verify` when the codes differed, `admin status`
when writes had stopped, and `send` before its lines were saved. On a device whose own disk was full, `send` exited with 6, "the device cannot be opened", and the
message arrived later. And `cancel` said that it had given up a file that was then delivered.

**Cause.** A broken pipe was taken for success wherever it came from. Any failure of the database had code 6, even after the message was queued. `cancel`
counted the files that it tried, and a file cannot be withdrawn once its message has been posted.

**Fix.** A closed pipe ends only `read`, `notify` and `completions`. Other commands go on without their output. If the database fails after a
message is queued, `send` and `attach` exit with 4. If it fails at any other point of a command that may queue something, the code is 8, for an unknown outcome. `cancel_file` returns
whether it withdrew the file, and `cancel` exits with 3 if it was too late for any.

**Cost.** Code 8 has one more cause, and `cancel_file` returns a value.

**Tests.** `a_closed_pipe_changes_no_exit_code`, `a_send_whose_own_disk_fails_does_not_claim_to_have_done_nothing` and `a_file_is_not_said_to_be_given_up_once_its_message_is_posted`.

The case `own_disk` of `audit/promises/commands.py` listed the codes that are not a crash. It now includes 8, which its other checks already took for an unknown outcome.

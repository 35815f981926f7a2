# Where only admins post, a named successor's first message was refused

Bug: G23

Found by: the independent test of membership at `414cbc76`.

**How it showed.** Her `send` exited with 3 if she was the first to connect.

**Cause.** The device predicted the next admin without the closure's names.

**Fix.** A message waits whenever the last admin is going, as changes already did.

**Test.** `a_successors_first_message_waits_for_the_succession`.

# `send` never carried out what was queued in another group

Bug: V15, F21

Found by: the independent tests of devices and of leads at `414cbc76`.

A message was queued behind an addition, a file or a backlog. Twenty `send`s to another group exited with 0, and it was still queued.

**Cause.** Each command had to ask to stay for other groups' work, and `send`, `attach` and the changes did not.

**Fix.** The one exit that all commands share stays for it, if the command has connected. It stays for the two seconds that the guide allows, and says so if any is left. Staying for as long as the work made progress was tried first, and kept a `send` for the whole of another group's upload.
The test of an interrupted upload relied on `send` not staying. It now kills that command once it has its answer, and asserts the same.

**Cost.** While a message is stuck in one group, a command about another takes two seconds longer, as `read` did already.

**Test.** `a_send_carries_out_what_is_queued_in_another_group_or_says_that_it_has_not`.

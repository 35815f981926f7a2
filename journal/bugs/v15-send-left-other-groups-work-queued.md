# `send` never carried out what was queued in another group

Bug: V15, F21

Found by: the independent tests of devices and of leads at `414cbc76`.

A message was queued behind an addition, a file or a backlog. Twenty `send`s to another group exited with 0, and it was still queued.

**Cause.** Each command had to ask to stay for other groups' work, and `send`, `attach` and the changes did not.

**Fix.** The one exit that all commands share stays for it, if the command has connected. It stays for as long as the work makes progress, since a fixed two seconds would not do for a large file or a long backlog. It says so if any is left.

**Cost.** While a message is stuck in one group, a command about another takes two seconds longer, as `read` did already.

**Test.** `a_send_carries_out_what_is_queued_in_another_group`.

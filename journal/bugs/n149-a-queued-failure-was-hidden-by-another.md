# A queued message failed, and no command said so

Bug: N149
Found by: an independent tester of the command line

**How it showed.** A `send` exited with 4 while offline, and an admin then let only admins post. The next `send`, to that group or to another such group, exited with 3 and said nothing of the first message. No later command did either. That broke D56.

**Cause.** A command ends by reporting the failures that are new in the timeline, other than its own. It knew its own by the words of the reason, so it passed over any earlier request that had failed for the same reason.

**Fix.** The command notes which of its own tickets it has seen fail, and leaves out only those.

**Cost.** None.

**Test.** `a_queued_message_is_reported_by_a_command_that_is_refused_for_the_same_reason`.

**Attacked independently** on real relays. Nothing was found.

# `send` waits for all of another group's key changes

Bug: F11

Found by: the independent test of the leads from a review of the design at `414cbc76`.

Open: Once its message is saved, `send` still stays for all of another group's key changes.

**How it showed.** On a link of 256 kbit/s, `send` to a group with 100 KB unread waits for all of another group's commits.

**Cause.** Every group's commits went before any backlog, lest they expire. And each command ends by checking every group's keys against those commits, in case the device was restored from a backup.

**Tried.** The relays now [keep commits](../decisions/key-history-outlasts-messages.md), so while something is queued behind a backlog, other groups' commits no longer go first. The message is then saved, and its answer printed, without that wait.
The check at the end remains, as without it a restored device loses messages. `--timeout` bounds it. A Head that gave the epoch of the device's last key would replace it, and was not built.
The replicated state does not say whose updates a commit folded in, so that takes a new field in each commit's log entry and in each seat.

**Tests.** `a_message_waits_for_no_commits_of_another_group`. In [`f11_send_waits_for_other_commits.py`](../../audit/bugs/leads/f11_send_waits_for_other_commits.py) the message was saved in 9 s, but the statements about the exit are expected to fail.

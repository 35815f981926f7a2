# A backlog that commands only preview can expire unread

Bug: N410

Found by: [the check of catching up](../runs/catching-up-was-checked.md).

Open: Behind a backlog of over 10,000 records, a plain `read` or a `send` can leave up to 10 days of it unfetched. If no command then fetches it for 20 days, its oldest messages expire and leave a gap.

**Cause.** Those commands end once [the lead](../decisions/the-lead-is-a-copy.md) has done its work, and nothing runs between commands. In release 0.1.0 they fetched everything.
A member who ran `read` on day 11 had 5,953 of 30,000 messages on day 40. Such a device also makes no scheduled rotation. What it has sent stays in its outbox, which holds 65,536 messages and has no timers:
a message with a lifetime of one second was printed 20 seconds later.

**Fix.** After doing its own work, the command stays for a backlog that is overdue (`Device::is_backlog_overdue`). That is so once the device has been behind for a third of the retention period,
or has sent a disappearing message or over 1,024 others ahead of it.

**Options,** weighed by argument.

- Always staying would lose nothing, but a script would again wait minutes for one `send`.
- Going by the age of the oldest unread record would let frequent commands, which each read a little, stay just short of the limit and never rotate.
- A process left in the background would close the bug. It would break the promise that nothing runs there, and need the passphrase.

**Tests.** `a_backlog_does_not_expire_unread_for_somebody_who_only_reads_the_newest_lines_or_sends`, `a_command_that_sends_a_disappearing_message_ahead_of_a_backlog_stays_to_read_that`
and `a_backlog_is_overdue_after_ten_days_or_a_thousand_messages_sent_ahead`. `a_backlog_that_was_only_previewed_outlasts_29_days_away` is expected to fail.

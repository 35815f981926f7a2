# A backlog that commands only previewed expired unread

Bug: N410

Found by: [the check of catching up](../runs/catching-up-was-checked.md).

**Cause.** A plain `read` and `send` ended once [the lead](../decisions/the-lead-is-a-copy.md) had done its work, and nothing runs between commands. In release 0.1.0 they fetched everything.
A member who ran `read` on day 11 had 5,953 of 30,000 messages on day 40. Such a device also makes no scheduled rotation. What it has sent stays in its outbox, which holds 65,536 messages and has no timers:
a message with a lifetime of one second was printed 20 seconds later.

**Fix.** After printing its lines or having its message acknowledged, the command always stays for the backlog, and shows its progress.

**Options.**

- The first fix (`41cccc8f`) stayed only once the device had been behind for ten days, or had sent a disappearing message or over 1,024 others. A younger backlog could still expire, which release 0.1.0 would have fetched.
- A process left in the background would let the command end at once. It would break the promise that nothing runs there, and need the passphrase.

**Cost.** A script that waits for the command to exit waits for the backlog, as it did in 0.1.0, though that is now read about four times as fast.

**Tests.** `a_backlog_does_not_expire_unread_for_somebody_who_only_reads_the_newest_lines_or_sends`, whose commands now run on day 9, and `a_command_that_sends_a_disappearing_message_ahead_of_a_backlog_stays_to_read_that`.
The test of previews now uses a new member for each.

**A closed pipe.** An independent check found that `read | head -1` could still end before the backlog, and lose all of it. Each command had its own call to stay, which any early return skipped.
A `send` whose output could not be written did so, a closed standard error made any command panic, and `remove` and `leave` never stayed at all.

Now a command only notes where it has gone ahead, and the one exit that all commands share stays for those groups, unless the command has given up on the relays. So a script now waits for the backlog after a `remove` too,
though the removal is in force, and reported, as soon as before. The test is `a_command_that_goes_ahead_of_a_backlog_stays_for_it_even_if_it_cannot_print`.

Once `send` stayed, no test showed that it went ahead. One then did, until [K12](k12-a-device-that-sends-ahead-of-its.md) ended that, with no clock: the process may write files of 8 MiB, and the backlog is 20 MB.

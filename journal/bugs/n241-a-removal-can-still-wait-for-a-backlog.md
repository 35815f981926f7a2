# A removal can still wait for its asker's backlog

Bug: N241

Found by: an independent check of [early removals](../decisions/wishes-have-positions.md), with `audit/promises/backlogs.py removals`.

**Fixed.** Each has a test in `requests::backlogs::` that failed before.

- All queued removals shared one signed Removal, and a relay refuses that whole if one target is forbidden. So a mistaken removal of an admin held up every later one until the device had caught up.
  Each wish now has its own, up to 16 wishes.
- An answer identifies at most 1,024 newcomers. The search for the rest backed off from 250 ms to 8 s as if it had failed, and its last answer marked those found earlier as absent.
  `remove --from` would then have said that the group has no such members. An answer now settles only the people whom it was asked about, and the next query goes at once.

**The window follows the link.** The answer that identifies a newcomer came behind 1 MiB of records, which is 8 s at 1 Mbit/s. While a device has a backlog, its [credit](../../crates/device/src/device/window.rs) is now
what it has lately received in 750 ms, and pages of commits are limited likewise. It starts at 32 KiB, or at 2 KiB if a removal is waiting, and can triple in each round trip. With no backlog it opens fully,
as otherwise every large commit would put its members behind. Time in which the relay had no credit, because the device's disk was busy, is not counted.

On a simulated link of 256 kbit/s the window settled at 23 KB, and 27 KB arrived in each 0.88 s, which is 96% of the link. By arithmetic a fast link pays four round trips to reach 1 MiB, and each connection sends one more Credit.

**The name comes from the commits alone.** A new name is encrypted under the epoch in which it was set. When the command line meets a name that it does not know, [a copy of each group's keys](../../crates/device/src/group/log/lookahead.rs)
follows the commits as they are fetched. That is only on request, as it applies each commit twice. In one run of `backlogs.py removals`, in a debug build on a busy machine, every line held.
The removal by a new name, 100,000 messages behind, was in force within 2 s.

If the device was reseated or added again in the backlog, the copy goes on from that Welcome.

| Rejected, and not built | Why |
|---|---|
| The relay halts the group on an unsigned word that a removal is coming | Whoever may remove could halt it again and again, and leave nothing in the log. |
| Reconnect, to drop what is on its way | It costs handshakes on a slow link, and a new link [may not move a position](n240-a-removal-outlived-a-sleep.md). |
| Keep one salt for all of a group's names, and test the name against the relay's digest | It needs no commit, but a removed member and a relay could then guess later names. |

**A wrong guess.** We thought that a device with a Head always had its position. It forgets the Head whenever it follows again, and a removal that then lost its link was refused. The last Head's position is now kept.

**What is left, and why.**

- Only the keys that the commits give tell a member that is behind from one that was removed. So no design that hides a name from the second can show it to the first sooner.
  The group's id or its old name works at once.
- Release 0.1.0 sent a name as a message, so no commit has it. In three runs each, a removal by such a name followed all 30 MiB of the backlog, and by a newer one 4, 4 and 16 MiB.
  So with `RELEASED`, that line of `backlogs.py removals` holds only if the backlog is read in 2 s.
- Credit cannot be taken back. The first 32 KiB take a second at 256 kbit/s. A device with no backlog has given its full credit, so live messages that outrun its link can fill that.

**Tried.** We cut the credit of a device with no backlog from 1 MiB to 32 KiB. The expected failure below then passed, but `a_relay_that_says_how_busy_it_is_meets_no_dial_no_repeat_and_no_ping_for_a_send` failed, as a quiet device
sent an overloaded relay a Credit. By arithmetic every device would send up to 32 times as many, and one message of 128 KiB would still hold an answer up for 4 s at 256 kbit/s. So it was undone.

**Proof** that no design meets 2 s on every link. A new name is readable only with its epoch's keys, and those take every commit before it, which can be any amount. A Removal of a newcomer must be signed for an epoch of that person's place,
or a relay could keep it to remove her after a later addition. The device must be told that epoch, and a link that is already carrying a large frame can delay any answer for over 2 s.

A leave also waits for what was queued before it, even a removal that the relay has confirmed. That is as documented: a device that has left can send nothing.

**Tests.** `a_removal_of_a_newcomer_waits_for_no_backlog_on_a_slow_link` and the renamed group's line in `backlogs.py removals` were expected failures. `a_removal_of_a_newcomer_is_as_quick_in_the_middle_of_a_slow_backlog`
and `a_name_from_the_backlog_is_learnt_ahead_of_its_messages` are new. `a_name_is_learnt_ahead_by_a_device_that_was_added_again` was an expected failure, and
`a_removal_of_a_newcomer_waits_for_no_live_messages_that_fill_the_link` is one.

**Checked independently.** It holds as worded, but does not cover the expected failure, whose wait is 1 MiB of credit. It overlooks a credit that follows the link, and a second QUIC stream for answers.

## The fix

[The window follows the link for live records too](../decisions/an-open-group-goes-first.md#the-window), from a floor of 64 KiB in place of 1 MiB. That is 2 s at 256 kbit/s, where it was 33 s. A group with a waiting removal also goes before the device's other backlogs.
`a_removal_of_a_newcomer_waits_for_no_live_messages_that_fill_the_link` now passes. What remains is in the proof above: an answer follows one large frame, and a new name needs its commits.

# One expired record cost a device 30 days of messages

Bug: M2

Found by: the independent review of `48cb672` (the promises, checked from outside; the simulators).

**How it showed.** A device came back after 32.5 days to a group in which no key had changed. One message had expired. It showed a gap,
and never read the messages of day 3 or of a moment before.

**The cause.** Any Gap made the device wipe its keys and rejoin at the current epoch.

**The fix.** It keeps them as a [reader](x1-poison-cost-the-keys-of-earlier-epochs.md), follows from the first record that is kept, and applies
each commit that it meets ([`expiry.rs`](../../crates/device/src/group/dispatch/backlog.rs)).

- It gives the keys up only when the next commit, or the current epoch's Entry, shows that a commit has expired. It then rejoins as before.
- Until it knows, it signs nothing, because a member may have been removed in what it skipped.
- It rejoins before it sends in either case, because it or its original may have used numbers and keys in what it skipped.
- A sender's expired messages may have moved its ratchet by more than 1,000 keys. So each sender's first message may skip two more for each
  skipped record, up to 2²⁰.

A commit or a Welcome that had expired still cost every younger message. So the relays now [keep those for a device's whole term](../decisions/key-history-outlasts-messages.md), and a device that
meets a Gap fetches and applies them. That entry has the costs. `a_message_can_be_read_for_30_days_although_the_commit_before_it_has_expired` and
`a_device_that_was_removed_and_added_again_in_an_expired_backlog_reads_all_that_is_kept` were expected failures.

At first it also gave up at the next commit that was kept, and so missed a message of its own epoch that had lost the race to both. It now reads others'
messages for as long as that commit's window stays open, and then takes the log up again from before the commit. That costs at most 20 seconds of records twice.
`a_message_that_lost_to_two_commits_is_read_although_the_first_has_expired` shows it, with a crash at each write.

**The cost.** The device's store has a new format. A returning device downloads the history that it can now read. If a commit has expired and
it has queued messages that a copy may have sent, it can fetch the tree once more than before.

**The tests.** `a_device_that_is_back_after_31_days_reads_a_message_of_the_day_before`, and in `keeping.rs`
`a_device_reads_on_past_expired_messages_although_it_is_killed_at_any_write`, `a_device_signs_nothing_for_an_epoch_whose_end_has_expired` and three more.

**Checks that changed.** The simulator used to excuse every message in a gap. It now excuses only one that may have expired, and fails a device
that skips an epoch unless the next commit may have expired or was poisoned. It lets a device enter epochs by commits between a gap and its rejoin.
So does the audit's checker, where one absence or restore now excuses one rejoin with the gaps before it, and no message of an epoch entered after a gap.
The lying relay in `a_forged_welcome_does_not_take_the_place_of_a_seat_that_is_said_to_have_ended` now also withholds the real record that lies where it
claims a Welcome. The device would otherwise read that, and never be offered the forgery. What the test asserts is unchanged.

These changes were checked independently. That test still reaches the forged Welcome, as it demands a doubt that names the spy. Both checkers of real runs are
at least as strict as they were. The simulator's had come to excuse a rejoin with no gap after a reseat or in a later seat, and no longer does.

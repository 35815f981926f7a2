# A relay could keep a message from disappearing

Bug: N118

Found by: not recorded.

Fixed by [counting from when a message is shown](../decisions/lifetimes-start-when-shown.md). What follows was written before that.

**How it showed.** A relay dated a record ten years ahead. The message in it was to last 30 seconds, and stayed on its sender's and its reader's devices for those ten years.
A relay that dated a record a day back had the message in it erased on arrival, with nothing to show that it had existed.

**Cause.** A message disappears at its record's time plus its lifetime, and that time is only the relay's word.

**Fix.** A timeline dates no entry more than a day ahead of the device's wall clock. The margin keeps a clock that is in the wrong time zone, and is then put right, from erasing messages early.

A message from another device that disappears while it lies beyond the group's read mark leaves a gap in its place. That needs no judgement of whose clock is wrong, so it also covers a relay that holds the message back, and a clock that is fast or is put right.
An open page marks whatever it shows as read, so a relay could instead leave a message only an instant. A message that arrives with less than ten seconds left, and less than half of its lifetime, is therefore followed by a gap too.
The native client and the browser share both rules. Neither changes when any words are erased.

**Cost.** With an honest relay too, each message that disappears unread leaves a line, which keeps its sender, time and record number for good. That includes messages from the user's other devices.
A relay can still shorten the time of a message that is then marked as read, with no gap if it leaves ten seconds or half of the lifetime. A device whose clock is more than a day slow shows earlier dates than the log's. No format changed.

**Tests.** `a_relay_that_dates_a_message_in_the_future_cannot_keep_it_from_disappearing`, `a_relay_cannot_have_a_disappearing_message_go_unseen_without_a_trace`,
a test of the gap for a message with moments left (since replaced), `an_unread_message_does_not_go_without_a_trace_when_a_slow_clock_is_put_right` and
`only_anothers_message_that_disappears_unread_leaves_a_gap_and_that_has_none_of_its_words`. On a real relay: `a_message_that_disappears_unread_is_shown_as_a_gap` and `a_message_that_was_read_is_not_said_to_have_disappeared_unread`.
In a browser: "only a message that disappears unread leaves a gap", in `web/tests/traces.spec.ts`.

Two older test helpers now give the conversation a read mark, and no assertion changed. `read` in `conversation/tests.rs` marks everything as read.
`compare` in `history/tests.rs` gives its model the mark that it already gave the history, so it also checks that a browser's segments leave the same gaps.

**The cap, attacked independently.** By reading, only a disappearing message depends on an entry's date, so a slow clock loses and hides no other. The cap only lowers a date, so backdating gains nothing from it.
The native client and the browser both give the cap a clock that counts sleep.

**What is left.** Promise D63 allows neither the extra day nor the early erasure. The expected failures are `a_relay_cannot_add_hours_to_a_disappearing_message` and `putting_right_a_clock_that_was_days_slow_erases_nothing_early`.
Three rules were built and run against the tests, and each was taken out again:

| Rule | What it fixed | What it broke |
|---|---|---|
| Count from the earlier of the record's date and its arrival | The extra day | Putting right a clock that was a day slow erased a message at once |
| The same, but go by the record's date if the clock has come within ten minutes of it, since it may have been put right | The extra day, in that test | Putting that clock half right erased the message at once |
| No cap | The early erasure | A relay could add ten years again |

`putting_right_all_or_part_of_a_clock_that_was_up_to_a_day_slow_erases_nothing_early` fails under the first two. To erase a message early loses it, which is worse than to keep it for a day.

No rule that has only the record's date and the device's wall clock can fix both. In one history the relay is honest, and the clock is slow by *d* when the message comes; the app is closed, the clock is put right, and the app is opened at once.
In another the clock is right, the relay adds *d* to every time that it gives, and the app stays closed for *d*. The device sees the same in both. If *d* is more than the lifetime, it must keep the message in the first and erase it in the second.
A monotonic clock would tell them apart, but none lasts across a reboot, or across a browser's restart. A time that the sender signs would be a third witness for readers, though not for the sender's own copy, nor for a message that waited in a queue. That changes the protocol, and was not built.

**The gaps, checked independently,** by reading only. `read` erases before it prints or moves the mark, and a segment expires before a page can mark it. The two changed helpers are as strict as before.
Plain `read` shows only the last lines and marks all as read, so a message that it skips can later go without a gap.

A second check, also by reading, found that a gap holds no words, edits, reactions or file, and replaces the message's own entry, so it adds nothing to the timeline's length.
Only the read mark counts as reading, so a message that was seen only in `search` or `notify`, or on another of the user's devices, leaves a gap too. One that comes with moments left and then goes unread leaves two.

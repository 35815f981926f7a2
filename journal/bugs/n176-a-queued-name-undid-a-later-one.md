# A queued name undid a later one

Bug: N176

Found by: an independent tester of the command line.

Since fixed: [a name is part of the group's state](../decisions/names-are-group-state.md).

**How it showed.** On real relays, an admin renamed a group while offline. Another renamed it over five seconds later. When the first connected, the group took the earlier name, and nobody was warned. That breaks promise D73.

**Cause.** A name or a topic is a message and not a wish, so nothing compared it with what the device read while it caught up.

**Fix.** A queued name is withdrawn, and reported as refused, when the device reads another device's different name that may be later. A topic is treated likewise. The rule is [that for a change of policy](a3-a-queued-addition-undid-a-removal.md):
it goes by the clock only if the device connects within a minute and has not been restarted, and otherwise yields to whatever it had not read. Such a name is also withdrawn if the device finds that it has missed records.
`hawser rename` now catches up first, as `hawser topic` did, so that it does not yield to a name that it had merely not read.

A name that was withdrawn after it had been posted may be among records that have expired. If the log has taken its number it ends as unknown, so that the messages behind it keep their numbers and are not sent twice.

**Cost.** A name or a topic that waited is refused if it meets an unread one, even one that came first, or if the device has missed any records. The user must ask again. `hawser rename` waits a little longer when no relay answers. No format has changed.

**What is left.** A relay cannot tell a name from any other message. So a name that is already on its way can enter the log after a later one, even if its device has withdrawn it meanwhile. Both then end as saved.
Readers could ignore a name that did not cite the one that it replaces. That changes the protocol, and was not built: members who have missed a name would then disagree with the rest about each later one.

**Tests.** `a_queued_name_does_not_undo_a_later_one` and `a_queued_name_does_not_undo_a_later_one_that_has_expired_unread` fail without the fix.
`a_name_that_connects_at_once_follows_one_that_had_not_been_read` and `a_name_that_was_saved_in_a_gap_has_nothing_behind_it_sent_twice` guard what worked before.
`a_name_that_was_held_up_on_its_way_does_not_undo_a_later_one` is expected to fail.

**Attacked independently** on real relays. That found [N194](n194-a-name-queued-in-a-gap-undid-a-later-one.md). In over 100 cases no message behind a withdrawn name was lost, repeated or reordered.

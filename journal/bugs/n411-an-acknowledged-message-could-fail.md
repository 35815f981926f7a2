# A message that was acknowledged ahead of a backlog could end otherwise

Bug: N411

Found by: [the check of catching up](../runs/catching-up-was-checked.md).

**Cause.** Such a message stays in the outbox until the reader passes its record. If that record expired first, or the user declined the group, the outbox ended it as if nothing were known of it.
So it lost its record and time. After a reboot, a removal or a decline it ended as unknown, although `send` had exited with 0. A user who then sent it again would have doubled it.

**Fix.** Whenever the cursor skips records, or the membership ends, the ledger first ends the messages that it knows to be among them, as saved where they were acknowledged ([`sent_ahead.rs`](../../crates/device/src/group/log/sent_ahead.rs)).

**A wrong first fix** ended every acknowledged message behind the cursor. That would have called one saved although the reader had found something else in its record, as after a rollback.
The second ended them after the event of the removal, which the simulator refused in one seed of 1,500.

**Tests.** `a_message_that_was_logged_ahead_ends_as_saved_although_its_record_is_never_read`, one that was deleted with [the lead](../decisions/the-lead-is-a-copy.md).

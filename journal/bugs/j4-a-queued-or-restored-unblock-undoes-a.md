# A queued or restored `unblock` undoes a later `block`

Bug: J4, U3, B6, F5

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** An `unblock` was queued on an offline laptop, or in a backup. Ana blocked the person again on her phone. When the laptop connected, he was unblocked everywhere, and nothing said so.

**Cause.** A device applied its queued edits to whatever list came, and an unblock removed every entry about the person.

**Fix.** Each entry has an id, and an unblock [lifts](../decisions/answers-belong-to-the-person.md) only those that its device had seen. The command line says when somebody is therefore still blocked.

**Test.** `a_queued_unblock_does_not_lift_a_later_block`.

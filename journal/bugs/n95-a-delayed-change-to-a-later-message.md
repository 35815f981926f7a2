# A delayed edit could change a message that came after it

Bug: N95

Found by: not recorded.

**How it showed.** A member sent an edit for a record that did not exist yet, in an epoch that was poisoned for one reader. Its other device then sent "I vote yes" in that record. Everybody else read that, and the victim
read "I vote no". A deletion or a reaction worked in the same way. So a member could have chosen readers see other words than the rest.

**Cause.** A change counted if its message was there when it was applied. For a reader who is on time that means an earlier record, but a [delayed](x3-a-poisoned-epoch-cannot-be-read.md) change is applied after later ones.

**Fix.** A change counts only for a message with a lower record than its own.

**Cost.** None.

**Test.** `a_delayed_change_to_a_message_that_was_yet_to_be_sent_counts_for_nobody`.

**Checked independently.** Its test fails without the fix, and so does the random test of [N119](n119-a-devices-own-change-to-a-delayed-message.md), which found no other way to this bug.

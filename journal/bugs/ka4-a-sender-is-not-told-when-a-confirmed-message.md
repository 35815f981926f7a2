# A sender was not told when a confirmed message passed a new phone by

Bug: KA4

Found by: the review of the journal at `598afa08`.

**How it showed.** A confirmed message never reached a member's new phone if its sender was suspended, the group was full, or the phone's key package was bad. `send` said only that it was saved.

**Cause.** The gate let a message through if its sender could not seat the phone, and told her nothing.

**Fix.** A suspended sender now waits until another member has seated the phone, or her suspension ends. Her leave does not wait behind that. Where waiting would let one member stop the group, the message goes, and `Seated` says how many devices it passes by. `send` warns of those, and `GroupView::passed_by` has the count, as has a `Group` of the bindings. The phone itself lists the group as awaited.

**Cost.** A suspended person's messages wait while somebody is due and no other member is online.

**Test.** `a_suspended_persons_message_waits_until_another_member_has_seated_a_new_phone`, `a_suspended_persons_message_that_waits_for_a_seating_holds_up_no_leave_and_goes_once_she_may_commit`, and the counts in `a_seat_that_keeps_failing_holds_up_one_message_briefly_and_no_other_seat` and `a_full_group_refuses_one_more_and_goes_on_and_can_be_emptied_at_once`. The bindings' is in [`test_bindings.py`](../../crates/ffi/tests/test_bindings.py).

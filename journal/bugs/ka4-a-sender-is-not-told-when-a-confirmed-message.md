# A sender is not told when a confirmed message passes a new phone by

Bug: KA4

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A sender is not told when a confirmed message passes a new phone by.

- **What.** A confirmed message passes by a new phone, and its sender is not told. It takes a full group, a suspended sender, a bad key package, a linked phone that its parent has yet to add, or an invitation 30 days stale
- **Harm.** Loss, wrong answer
- **Recorded in.** `runs/trying-to-break-seating.md:26`, `runs/ending-the-known-losses.md:49`, `decisions/seating-comes-before-sending.md:58`. Guide: `docs/reliability.md:32`, without the silence
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** `a_suspended_persons_message_waits_until_another_member_has_seated_a_new_phone`, expected to fail. It shows the case of a suspended sender.

# An addition that is queued with a removal overfills a group

Bug: YG1

Found by: the independent test of the fix of [XL3](xl3-a-full-group-accepts-people-whom-it-cannot-seat.md), as a lead.

**How it showed.** A group has one seat left. Its member queues the addition of three people who have yet to enrol, and one removal. One commit carries both, so three places are reserved for two seats, and one person would miss the group's messages.

**Cause.** XL3's check spared every commit that removes somebody, so as to delay no removal.

**Fix.** The leader checks those too. A device leaves its newcomers out of a commit that removes anybody, unless there is room for them beforehand, so no removal of its is refused.
One of 0.2.0 has such a commit refused, and its removal rides on the next turn.

**Test.** `an_addition_that_is_queued_with_a_removal_takes_no_seat_that_is_kept_for_a_place`.

# A removal that was asked for just before a sleep undid a later addition

Bug: N240

Found by: an independent check of [wishes' positions](../decisions/wishes-have-positions.md), whose authors had listed it as a cost.

The fix is in [`asked.rs`](../../crates/device/src/group/changes/asked.rs).

**Cause.** Such an intent takes its position from the first relay to answer. It could do so on any later link, unless the device had dialled every relay in vain. A sleeping device dials none.
So it woke an hour later, and removed somebody a second time.

**The first attempt** let a new link count for only 30 s. That left those 30 s, and every sleep that the clock does not count.

**The rule.** No clock takes part. A position moves only on a link that was open or being dialled when the intent was made, as was already so for additions.
It starts past every seat that the relay has reported, in a Head, an offer or a SeatList. So a relay that dies after it has answered costs nothing.

The same fault could occur on one link. If the answer to the first SeatQuery was lost, the answer to its repeat listed the new seat, and moved the position past it.
Only an answer that the relay gave before the intent's own Removal now moves it.

This deleted the 30 s and the count of outages. A removal still wins over an addition that its targets could have arranged.

**The cost.** A removal that is asked for while dialling, and whose dial fails, counts as asked for offline: an unread addition of its target refuses it aloud, with its held messages.
Nothing can tell that from a sleep, as no relay heard of it. The command line therefore connects before it asks, for up to 5 s.

**Tests.** `a_removal_undoes_no_later_addition_although_the_clock_shows_no_sleep` was an expected failure. `a_removal_whose_answer_is_lost_on_a_working_link_undoes_no_later_addition` and
`a_removal_of_a_newcomer_keeps_its_position_when_its_relay_dies` are new.

**A changed test.** `a_removal_that_meets_an_unread_addition_ends_alike_whatever_the_clock_says` made its clock slow for one call only. The device thus saw a leap of 20 s that cost it its dial,
which is this bug's sleep. Its clock now stays slow, and its assertions are unchanged.

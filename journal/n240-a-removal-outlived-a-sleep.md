# A removal that was asked for just before a sleep undid a later addition

Bug: N240

Found by: an independent check of [wishes' positions](wishes-have-positions.md), whose authors had listed it as a cost.

Open: A removal or a leave whose device loses its connection just after asking, before it has caught up or had an answer, can undo an addition that is made before it reconnects, if that takes under 30 s; outside Linux and browsers, the time that a laptop sleeps may not count.

**Cause.** Such a wish takes its position from the first relay to answer. It could do so on any later link, unless the device had dialled every relay in vain. A sleeping device dials none.
So it woke an hour later, and removed somebody a second time.

**What was done.** A new link now counts only for 30 s. The clock can thus make a wish yield, and never makes it overtake anything.
`a_removal_that_is_asked_for_just_before_a_sleep_does_not_undo_a_later_addition` failed before.

**What is left.** A browser's clock counts a sleep. On Linux the native driver's now does too, by `CLOCK_BOOTTIME`; that has a unit test, and was not tried on a machine that really slept.
Elsewhere it may not. The wall clock would serve everywhere, but setting it would then fire every timer. Allowing no new link would need no clock,
but a relay's crash would then make the removal of any newcomer fail. The error that remains takes access away, and the timeline shows it.

**Test.** `a_removal_undoes_no_later_addition_although_the_clock_shows_no_sleep` is expected to fail.

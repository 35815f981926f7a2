# The earlier of one person's two edits won

Bug: VC5

Found by: the independent test of the clients at `e8b29c23`.

**How it showed.** It did if both were queued and the earlier connected first, or if its device's clock was fast. A queued reaction always undid a later one.

**Cause.** VA13's fix compared when one edit was queued, by an uncorrected clock, with when the other was logged.

**Fix.** Edits and reactions are compared by when each was made. A queued one is dated by the device's clock, which is corrected on connecting, and carries that time in its payload.

**Cost.** Seven bytes, which tell members when a queued change was made. A clock that is set between the queuing and the connection misdates the change by as much.

**Test.** `the_later_of_two_queued_edits_or_reactions_stands_whichever_connects_first`.

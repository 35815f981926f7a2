# A clerk's Reservations were refused as padding, and their addition never ended

Bug: G6, Z10

Found by: the independent tests of membership and of the guards at `414cbc76`.

**How it showed.** A roster of a hundred people with handles of about 40 bytes added nobody, and blamed the network. The addition stayed queued for ever, and so did the clerk's later messages to that group.

**Cause.** There were two. The relay allowed each Reservation 320 bytes, and a clerk's grant can be longer. And after three refusals an addition gave up its devices, but never its Reservations.

**Fix.** A note whose Reservations have been verified is allowed its real size. After three refusals, an addition's Reservations go into no more commits, and it ends with the relay's reason once the epoch has ended. It waits for that because a refusal is only a hint: until then a relay could still log one of those commits.

**Test.** `people_whom_a_clerk_invited_with_the_longest_handles_are_added` and `a_reservation_that_is_refused_ends_with_the_reason_and_holds_up_no_message`.

# A decline was not followed up until the next connection

Bug: M16

Found by: the independent review of `48cb672` (the simulators; devices).

**How it showed.** A user declined the first 24 of a stranger's 40 requests, and was not offered the rest in five minutes. And when the request that
carried a decline was lost, the device stayed a member.

**Cause.** Only an offer of the declined seat shows whether it has ended, and nothing made the device ask for offers again on the same connection.
Seats that had not ended yet also filled the one answer that it did ask for.

**Fix.** A second after a decline the device asks for offers. While any declined seat is offered as not ended, it repeats its Removal and asks
again, at intervals that double up to about eight minutes.

**Cost.** At least one more request after a decline.

**Tests.** `requests_that_were_held_back_are_offered_once_the_first_have_been_declined` and `a_decline_that_is_lost_is_repeated_on_the_same_connection`.

# A stranger who had once waited kept the wider quota

Bug: XS10

Found by: the simulator, at hostile seed 7, once reads of history had a window.

**How it showed.** A phone joined 17 of one attacker's requests within four seconds of their being made. Its limit was 8 for one person and 16 in all, until requests have waited for a day.

**Cause.** The wait was counted for the person, from the first time that any request of his found no place. His later requests had the wider bound at once.

**Fix.** A request has the wider bound only when it is a day old itself.

**Test.** `a_stranger_who_has_once_waited_gets_no_more_places_for_new_requests_until_they_have`.

# `accept ID` succeeded and accepted nothing

Bug: VC2

Found by: the independent test of the clients at `e8b29c23`.

**How it showed.** Ben had been removed and added again. `accept ID` said "Accepted", the group stayed a request, and a later block erased it.

**Cause.** The command accepted before it caught up, and accepting an ended seat succeeded.

**Fix.** The library refuses if the device is out of the group and has nothing left to accept there. The command also accepts after it has caught up.

**Wrong guess.** Refusing every ended seat. Accepting a request that has ended is how one keeps its messages.

**Test.** `accepting_by_an_id_accepts_the_latest_seat_or_fails`.

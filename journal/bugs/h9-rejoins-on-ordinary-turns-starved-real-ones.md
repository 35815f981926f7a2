# Rejoins on ordinary turns starved those who had no keys

Bug: H9

Found by: the independent review of `48cb672` (the simulators).

**How it showed.** Two members cut the others off with one poisoned commit, and then kept asking for ordinary turns and rejoining in
them. Ten minutes later no honest member had keys, so nobody could send, or ask for the attackers' removal.

**Cause.** After each rejoin, eight other commits go before the next device that waits to rejoin. Every external commit set that
count to eight again, even one that had jumped the queue by an ordinary turn. The count also fell only with commits, so about ten
people who took turns and never used them could hold it up for ever.

**Fix.** Only a rejoin that waited as one sets the count. A rejoin in an ordinary turn clears it, and a turn that comes to nothing
counts as one of the eight. So at most eight turns are put ahead of a device that waits to rejoin, for each rejoin before it in the
queue. Once it has keys it asks for its removals as usual.

Since [N78](n78-colluders-delay-a-change-by-a-second-each.md), a rejoin in an ordinary turn is refused, so only one that came with no turn, in a quiet group, clears the count.

**Cost.** None.

**Tests.** `two_members_that_keep_rejoining_cannot_keep_the_others_from_their_keys` and
`people_who_stall_together_do_not_keep_a_member_from_rejoining`.

# Colluders delay another member's change by a second each

Bug: N78

Open: Several hostile members who act together can delay another member's addition, key change or rejoin by about a second each, and so by over 10 s, though they cannot delay a removal in that way.

**How it showed.** In seed 97000796 of `HAWSER_HARSH=gang --hostile`, an admin's addition waited for over 10 s while hostile devices rejoined one after another.

**Cause.** There were two. Each rejoin pauses the group for a second so that senders are heard, and the colluders rejoined on ordinary turns, so they avoided the rule that puts eight other changes between two rejoins.
And the admin was twice invited to commit a removal and nothing else. Each time that cost it its place in the queue.

**Fix.** A rejoin is refused on a turn that was not given for one. No honest device sends that, since only a turn to rejoin carries the GroupInfo.
A device whose turn could carry only removals has its place again if it asks within 3 s. Neither rule makes a removal wait.

**Cost.** One more rule of the protocol. If a new leader gives an ordinary turn to a device that is answering the old leader's turn to rejoin, that rejoin is a second or two later.

**What is left.** Whoever is ahead in the queue can still use a turn to remove a device of their own, or as an admin to change the policy, which also pauses the group for a second. Refusing the first would put off a
removal, and not pausing would starve senders. They can also let a lease run out, which takes 0.4 s or more, and which a leader cannot tell from a slow phone. So a queue that is fair to people takes time in proportion to the colluders.
The remedy is to remove them.

The same goes for the queue of rejoins, in which a relay cannot tell a false one from a true one. In seed 274899420417484 of `HAWSER_HARSH=gang,poison,people,churn,strict --hostile`, a person's second phone waited over 10 s to rejoin,
as it went behind the colluders again once the first had had its turn. That seed fails with or without the fix.

**Tests.** `colluders_who_rejoin_on_ordinary_turns_delay_a_change_by_under_ten_seconds` and `a_turn_that_could_carry_only_removals_does_not_cost_its_holder_its_place` each fail without their half of the fix. The seed passes, though its trace has changed.
`colluders_who_remove_devices_of_their_own_delay_a_change_by_under_ten_seconds` shows what is left, and is an expected failure.

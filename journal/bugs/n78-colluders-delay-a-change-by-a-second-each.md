# Colluders delay another member's change by a second each

Bug: N78

Found by: a run of the simulator with hostile members; by whom is not recorded.

Open: Several hostile members who act together can delay another member's addition or key change by about a second each, or a rejoin by about three, and so by over 10 s, though they cannot delay a removal in that way.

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
Each false rejoin also puts [eight other turns](h9-rejoins-on-ordinary-turns-starved-real-ones.md) ahead of the next, and two colluders who use most of each lease make those last about 3 s.
Letting fewer go between would only move the delay to those who wait for an ordinary turn.

**Tests.** `colluders_who_rejoin_on_ordinary_turns_delay_a_change_by_under_ten_seconds` and `a_turn_that_could_carry_only_removals_does_not_cost_its_holder_its_place` each fail without their half of the fix. The seed passes, though its trace has changed.
`colluders_who_remove_devices_of_their_own_delay_a_change_by_under_ten_seconds` and `six_colluders_who_rejoin_and_dawdle_delay_a_rejoin_by_under_ten_seconds` show what is left, and are expected failures.

Checked independently: both tests fail without their halves, and the trace of seed 274899420417484 shows four colluders' turns ahead of the second phone, and no refusal by the new rule. The old expected failure is kept unchanged as a passing
test, and its successor has the same crowd and bound. No honest device was locked out: `a_rejoin_is_done_within_five_seconds_whenever_the_leader_changes`. The attackers of `rejoins_do_not_starve_a_sender` now have
their invited rejoins refused, which weakens it, so `rejoins_on_turns_that_were_given_for_them_do_not_starve_a_sender` holds those that are taken to the same bounds, a removal's included.

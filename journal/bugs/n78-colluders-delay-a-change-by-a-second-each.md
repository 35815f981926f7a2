# Colluders delay another member's change by a second each

Bug: N78

Found by: a run of the simulator with hostile members; by whom is not recorded.

Open: Hostile members who act together can delay another's addition or key change by about 0.4 s each, or a rejoin by about 2 s each, though not a removal. In a large group whose members have yet to change their keys, one who feigns a slow link can delay an addition or a key change by 30 s, and keep that time from a slow admin, whose change then waits for a lull.

**How it showed.** In seed 97000796 of `HAWSER_HARSH=gang --hostile`, an admin's addition waited for over 10 s while hostile devices rejoined one after another.

**Cause.** There were two. Each rejoin pauses the group for a second so that senders are heard, and the colluders rejoined on ordinary turns, so they avoided the rule that puts eight other changes between two rejoins.
And the admin was twice invited to commit a removal and nothing else. Each time that cost it its place in the queue.

**Fix.** A rejoin is refused on a turn that was not given for one. No honest device sends that, since only a turn to rejoin carries the GroupInfo.
A device whose turn could carry only removals has its place again if it asks within 3 s. Neither rule makes a removal wait.

**Cost.** One more rule of the protocol. If a new leader gives an ordinary turn to a device that is answering the old leader's turn to rejoin, that rejoin is a second or two later.

**A second fix.** Colluders could still use their turns to remove devices of their own, which paused the group for a second each. Now a device that has waited 2 s gets [a turn during the pause](../../crates/sequencer/src/scheduler/early_turns.rs).
A commit that would close the window is refused there, and keeps its place. So only such commits wait for each other.
And the eight turns that go between two rejoins, which two dawdlers made last 3 s, now [end after a second](../../crates/sequencer/src/scheduler/rejoin_turns.rs).
That costs an admin who changes the policy of a busy group one commit that is built in vain.

**Proof** that the rest cannot be ended by any order of turns. A member that uses nearly all of its lease, or rejoins needlessly, sends just what an honest phone on a slow link, or a victim, would. So among n people who ask at once the leader cannot find the honest one,
and in some run serves it last. An epoch takes one commit, and a rejoin is its own author's commit, so that wait grows with n. Refusing commits that leave out another's proposal would help additions and rotations,
but the leader cannot check a proposal's membership tag, so one member could then have every honest commit refused. The remedy is to remove the colluders.

**Tests.** `colluders_who_rejoin_on_ordinary_turns_delay_a_change_by_under_ten_seconds` and `a_turn_that_could_carry_only_removals_does_not_cost_its_holder_its_place` each fail without their half of the fix. The seed passes, though its trace has changed.
`colluders_who_remove_devices_of_their_own_delay_a_change_by_under_ten_seconds` and `six_colluders_who_rejoin_and_dawdle_delay_a_rejoin_by_under_ten_seconds` were expected failures until the second fix. `forty_colluders_who_dawdle_delay_a_change_by_under_ten_seconds` shows what is left, and is one.

Checked independently: both tests fail without their halves, and the trace of seed 274899420417484 shows four colluders' turns ahead of the second phone, and no refusal by the new rule. The old expected failure is kept unchanged as a passing
test, and its successor has the same crowd and bound. No honest device was locked out: `a_rejoin_is_done_within_five_seconds_whenever_the_leader_changes`. The attackers of `rejoins_do_not_starve_a_sender` now have
their invited rejoins refused, which weakens it, so `rejoins_on_turns_that_were_given_for_them_do_not_starve_a_sender` holds those that are taken to the same bounds, a removal's included.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) found that the proof does not cover additions.
None is likely to. A leader can check an Addition, so it could refuse every commit that leaves an overdue one out, and invite twice as many holders each time that a turn lapses.
That would not help where the colluders may not add, and has not been built.

**A long path.** The 30 s are the cost of [UC1's fix](uc1-a-slow-admins-commit-never-won.md). No test shows that delay.

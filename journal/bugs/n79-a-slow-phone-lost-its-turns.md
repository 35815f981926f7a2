# A slow phone's commit was refused because its owner's other phone had been invited

Bug: N79

Found by: a soak of the simulator with hostile members; by whom is not recorded.

**How it showed.** In `--hostile` seed 78475521922766, a phone in an honest group asked to add a device that had been revoked. It had not been told of the refusal 5 s later.

**Cause.** It had to make a commit to take back its Addition. That arrived a tenth of a second after its lease had run out. A late commit can still win, but the leader kept only one turn for each person,
and had just invited the same person's other phone. So the commit was refused, in an epoch that nobody else was using. The simulator's users then made both phones reconnect, and each lost another turn.

**Fix.** A turn that carries no removal leaves in force the last turn of the same person's other device. A commit that is refused ends both, so a person still has one commit validated at a time,
and a turn with removals ends both too.

**Cost.** The leader keeps up to two turns for each person in an epoch.

**Tests.** `a_slow_phone_that_loses_its_turns_is_answered_in_five_seconds` used to replay the seed, and now builds that scene. It fails without the fix.
`a_persons_refused_commit_ends_the_turns_of_both_their_phones` shows the limit. The seed passes, with the same checks.

Checked independently: both tests fail without the fix, and the seed passes. By reading, the second turn lets nobody hold a removal up for longer, as a refusal or a slow validation ends both.
The replaced test has no clock, whatever its name says. It requires instead that the late commit wins, with no turn lost, and the simulator still holds every hostile seed to the 5 s.

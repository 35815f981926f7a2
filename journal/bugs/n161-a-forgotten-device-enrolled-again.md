# A device whose enrolment and revocation were both lost enrolled again

Bug: N161

Found by: an independent tester of the operator's tools.

**How it showed.** On real relays, a thief's device enrolled and was revoked after a backup, and every relay was then restored. The guide says to revoke again, but `revoke` answered that no such device had enrolled.
At its next connection the device enrolled by itself, and it read its owner's next group. A person who had been invited and off-boarded in that period came back likewise. That breaks promises D35, D37 and P15.

**Cause.** Only the device list knows that an invitation or link has been used, and a device that it does not show is enrolled by its next Hello. The operator could end only what the list showed.

**Fix.** Once any shard has [proof of a rollback](../decisions/devices-prove-rollbacks.md), leaders [refuse](../../crates/sequencer/src/sequencer/list_gate.rs) a first enrolment by a link, or by an unregistered invitation, that was issued
before the relays resumed. Nor can a device have such an invitation registered. A link now carries its date, which its sponsor signs. What remains is in the operator's sight: an invitation that the backup has is listed
and can be cancelled, and a device that came back before the proof can be revoked. [The guide](../../docs/operations.md#after-a-rollback) has the steps. A claim of a rollback without the proof changes nothing.

Recording the revocation of a device that is not listed would not have been enough. The thief still has the code, and could enrol another key with it.

**Invitations that the backup has as open.** Restored relays now [wait for the operator](../decisions/a-full-restart-waits-for-the-operator.md), and `resume` makes her choose between `--cancel-invitations` and `--keep-invitations`.
Until she has chosen, and they are cancelled, [a hold](../decisions/a-power-cut-ends-by-itself.md) keeps the earlier invitations from being used. The test is `nor_does_a_resume_that_is_interrupted_or_a_restart_after_that`.
They do so on loopback too, and however short the outage.
Cancelling without asking would void every recovery code at each power cut.

**Cost.** An honest device that enrolled in the lost period, and is not back before the proof, needs a new invitation or link. It is told why, and erases nothing.
A link is 7 bytes longer. The device protocol is now version 4, so older apps are refused. The sequencer's stored format stays 9, a number that it shares with [N141](n141-a-newcomer-had-a-hole-in-a-senders-messages.md). Raising it again showed [N182](n182-a-surge-can-still-put-nodes-out-of-touch.md).

**Limits.** With no proof nothing was refused, until [every cold start came to count as a possible restore](../decisions/old-lists-expire.md). The date is that of the issuer's clock, so an invitation escapes if that clock was ahead by more than the time until the restore.
The leader of the account's shard refuses only once it has applied the proof, which may be in another shard's log.

**Tests.** `a_device_that_enrolled_and_was_ended_in_a_lost_period_does_not_enrol_again`, on a real relay, and `only_a_proved_rollback_voids_an_invitation_and_no_member_can_revive_it` fail without the fix.
So does `a_restore_does_not_revive_an_invitation_whose_device_was_revoked`.
The independent client in `foreign.rs` names the new version.

**Attacked independently** on real relays. That found [N191](n191-dated-links-broke-stored-lists.md), which the fix had caused. Six kinds of forgotten invitation and link were refused.

# A restart brings back somebody whose removal no connected device saw

Bug: BR1

Found by: the independent test of backups at `1804ba25`.

Open: A restart brings back somebody who was removed, if no device that saw it can connect and the restarter confirms her.

**How it shows.** After the backup, Ben removes Eve. Every disk is lost, and Ben's phone is revoked before it connects. Ana, who never read the removal, restarts the group with Eve in it, and nothing warns her. The same goes for a leave, and for a removal by a device that enrolled after the backup.

**Fix.** No device that can still connect may know of the removal, so no program can decide. A restart that lacks a witness, even one that is revoked or enrolled after the backup, now stops and names her. It goes on only once the restarter has been shown who would be seated, and has confirmed those people. See [the decision](../decisions/a-restart-waits-for-its-witnesses.md).

**What is left.** A restarter who confirms a removed person seats her. Nothing stops for a leave that only the leaver and absent members saw, but their own devices hold it in the new group. A device of 0.2.0 cannot be asked, so its restart is refused until it is updated (`a_device_of_the_last_release_does_not_go_on_without_a_witness_who_has_ended`).

**Proof.** In one run Ben removes Eve after the backup, and in another he does nothing. His phone is then lost. The backup, the relays and every device that can still connect hold the same bytes in both, so a restart that seats Eve in the second seats her in the first. The only other choice is to seat nobody.

**Tests.** `a_restart_that_is_confirmed_as_it_is_shown_brings_nobody_back` is expected to fail. `a_restart_that_lacks_a_revoked_witness_names_him_and_seats_only_those_who_were_confirmed` asks that no group is made unconfirmed.
The two restarts of `598afa08`'s fixture, in `upgrades::backups`, now confirm too. Its admin linked a tablet after the backup, and seated it. The tablet never fetched the group, but only it could say so, and the restored relays do not know it. Those tests ask for the same members as before, and also that the tablet alone is named and that the plan is those members.

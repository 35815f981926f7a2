# A restart can wait for an epoch that no device has

Bug: XO15

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

Open: A restart can wait for an epoch that no device has.

- **Steps.** After the backup Ben, an admin, makes a commit that nobody else reads, and runs `decline` on the group. After the restore every device is connected.
- **Got.** "The restart waits for a member who has read this group's last changes", with exit code 4. Revoking Ben's device does not end it.
- **Promise.** "Have each connect once, or revoke it". R143.
- **Cause.** frozen.rs:102 and :168. `wanted_epoch` never falls, and is tied to no device.
- **Rule.** A device keeps its last roll when it loses its seat. That would mend XO3's first two cases too.

**Fix.** None has been tried.

**Test.** `audit/bugs/restores/xo15_a_restart_waits_for_an_epoch_that_nobody_has.py`, expected to fail.

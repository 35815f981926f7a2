# A restart can wait for an epoch that no device has

Bug: XO15

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** After the backup Ben, an admin, makes a commit that nobody else reads, and runs `decline` on the group. After the restore every device is connected.
- **Got.** "The restart waits for a member who has read this group's last changes", with exit code 4. Revoking Ben's device does not end it.
- **Promise.** "Have each connect once, or revoke it". R143.
- **Cause.** frozen.rs:102 and :168. `wanted_epoch` never falls, and is tied to no device.
- **Rule.** A device keeps its last roll when it loses its seat. That would mend XO3's first two cases too.

**Fix.** An admin's device keeps its last roll when its seat ends, and answers with that. A witness that has none, such as an ordinary member or a device of 0.2.0, leaves a wait that the restarter can end by confirming.

**Cost.** Eight bytes for each member, and 16 for each witness, in each group that an admin is out of.

**Tests.** `a_witness_who_has_declined_still_says_whom_he_removed`, and `audit/bugs/restores/xo15_a_restart_waits_for_an_epoch_that_nobody_has.py`.

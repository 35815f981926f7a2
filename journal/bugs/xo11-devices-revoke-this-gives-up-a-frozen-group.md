# `devices revoke-this` gives up a frozen group

Bug: XO11

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** After the restore the only admin links a new phone. `devices share` exits with 4: it "will be added to quay once this one can send there". She runs `devices revoke-this`.
- **Expected.** Exit code 3. **Got.** Exit code 0. The new phone has no group, and nobody can restart it, by XO3.
- **Promise.** docs/cli.md, Your devices. R60.
- **Cause.** crates/device/src/device/account/own_revocation.rs:120 counts a group that is rolled back as over.
- **Rule.** A frozen group is at stake until it has been restarted.

**Fix.** A frozen group is at stake until it has been restarted, unless it is a direct conversation.

**Tests.** `a_device_does_not_revoke_itself_while_only_it_can_restart_a_group`, and `audit/bugs/restores/xo11_revoke_this_gives_up_a_frozen_group.py`.

# Nobody can restart a group whose admin has changed since the backup

Bug: XO3

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** Five cases, each with all remaining devices connected:
  1. After the backup Ana promotes Ben, and leaves.
  2. After the backup Ana promotes Ben, and he removes her.
  3. After the backup Ana is off-boarded with `--successor ben`. The operator repeats that after the restore, as the guide says.
  4. Ana is off-boarded with `--successor ben` while the group is frozen.
  5. Ana uses her recovery code while the group is frozen.
- **Expected.** The group's admin restarts it. **Got.** Exit code 3 for Ben, although in 1 to 3 his device shows him as the only admin. He is told that he is "no longer an admin's, or the admin who made it one has yet to connect", while she is connected or gone for good. In 5 Ana's new phone has no such group.
- It also showed once each when the only admin had left, or had her only phone revoked, *before* the backup, and no successor had been committed.
- **Promise.** "Every group is then frozen until an admin runs `hawser restart`". R141, D76, D222. The only way on is a new group by hand, which has none of the checks against bringing somebody back. No document says so.
- **Cause.** restarts.rs:120 wants `admin_since`, which only the backup or an admin's roll gives (frozen.rs:123-129). A device that has lost its seat has no roll. No succession runs in a frozen group (crates/device/src/group/dispatch/seats.rs:424).
- **Rule.** Once no admin of the backup can answer with a roll, the rule of succession picks who may restart.

**Fix.** An admin who has left or been removed keeps her last roll, which names whoever took over. If no admin is left, the successor whom the operator named may restart the group, or any member if there is none. That always needs confirming, by the restarter and then by each member. See [the decision](../decisions/a-restart-waits-for-its-witnesses.md).

**Tests.** `an_admin_who_has_taken_over_since_the_backup_restarts_on_the_last_ones_word`, `a_group_with_no_admin_left_is_restarted_by_the_operators_successor_whom_members_confirm`, and `audit/bugs/restores/xo3_nobody_can_restart_a_group_whose_admin_has_changed.py`. In its three cases in which Ana can never answer, the script now confirms.

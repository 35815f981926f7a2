# Nobody can be removed from a group that a program of an earlier release founded without admins

Bug: XK5

Found by: the independent test of keys and clocks at `598afa08`. What follows is of that commit.

Open: Nobody can be removed from a group that a program of an earlier release founded without admins.

`xk5_nobody_can_be_removed_from_a_group_founded_without_admins.py`, with `xk5_found.rs`. **Broken promise, and a regression. Plain use of `f1688e7b`'s Rust library, with an unusual policy.** This is KL7.

- **Steps.** At `f1688e7b`, a program calls `create_group` with `remove: AnyoneSparingAdmins` and no admins. Ana adds Ben and Cy. Everything is upgraded. Ana runs `remove GROUP cy`.
- **Expected.** It works, as it did before the upgrade. `policy` still shows `remove: anyone`.
- **Got.** Exit 3: "nobody can be removed until the last admin has a successor". `policy --promote` exits with 3 too, "only admins may change the policy", for both members who tried. So no successor can come, and Cy stays.
- KL7's loop was seen only at `f1688e7b`, where a group of one reached epoch 50 within seconds. It ends with the upgrade.
- **Runs.** 4 of 4. The control, in which the command line sets the same rule, held 3 of 3.
- **Promise.** D40: a group's policy decides who removes.
- **Cause (read).** The relay takes any policy that spares admins and lists none for a deferred succession (`crates/sequencer/src/scheduler/succession.rs:14`).
  Members name a late successor only under `Who::Anyone` (`may_await_successor_in`, used at `crates/device/src/group/changes/edit.rs:62`). Commit `9adaac1c` mends only new groups.
- **Rule.** Relays and members go by one test of whether a group awaits a successor.

**Fix.** None has been tried.

**Test.** `audit/bugs/membership/xk5_nobody_can_be_removed_from_a_group_founded_without_admins.py`, expected to fail.

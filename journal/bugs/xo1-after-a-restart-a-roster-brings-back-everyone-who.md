# After a restart, a roster brings back everyone who had been removed

Bug: XO1

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** Ana applies a roster with Ben, Eve and Fay. She removes Eve, and Fay leaves. The roster now refuses both, with exit code 3. Back up, lose every disk, restore, and restart the group. It has Ana and Ben. Ana applies the same roster, as she would to invite lost people again.
- **Expected.** The same refusal. **Got.** Exit code 0. Eve and Fay are members, and Eve reads the next message.
- **Promise.** docs/cli.md: a roster "brings back nobody who was removed or has left". P6.
- **Cause.** crates/cli/src/member/roster/known_groups.rs:116 and :139. Only the new group's timeline is read. Its founder counts as having seen all of its history, and so does anyone who was added in epoch 1.
- **Rule.** A restarted group's history includes its predecessors'. Failing that, it counts as forgotten up to the restart.

**Fix.** A roster reads the history of every group of the conversation. Somebody whose account the restore lost is invited and added again, unless that history last shows her going.

**Tests.** `after_a_restart_a_roster_brings_back_only_those_whom_the_restore_lost`, and `audit/bugs/restores/xo1_a_roster_undoes_a_removal_after_a_restart.py`.

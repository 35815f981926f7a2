# A repeated `restart` can give a dead group as the new one

Bug: XO12

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps.** A group is restarted after each of two restores, from fresh backups. Repeat the second `restart ID`.
- **Got.** Exit code 0, and "the new group" is that same dead id, also as `group` in `--json`.
- **Promise.** D55.
- **Cause.** crates/cli/src/member/restart.rs:19-24 goes back to the predecessor even if the group has a successor of its own.
- **Rule.** Follow successors to the last.

**Fix.** As the rule says.

**Tests.** `a_repeated_restart_gives_the_last_group_of_the_conversation`, and `audit/bugs/restores/xo12_a_repeated_restart_gives_a_dead_group_as_the_new_one.py`.

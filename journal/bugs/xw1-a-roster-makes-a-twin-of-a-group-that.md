# A roster makes a twin of a group that its clerk has left, with the removed people in it

Bug: XW1

Found by: the independent trial of a pilot at `598afa08`. What follows is of that commit.

- **Harm:** broken promise. A removed person is in a group with the whole crew, under the crew's name. **Takes:** plain use.
- **Steps:** the roster makes "Night shift". The clerk promotes a steward, who removes mal. Then the clerk leaves (she gets every group's messages), or the steward removes her, or renames the group. The clerk runs the same file again, with `--yes`.
- **Expected:** a problem on those rows, as when she stays. **Got:** exit 0 and `problems: 0`. A second "Night shift" has everybody, and mal. After a leave or a removal, `send "Night shift"` fails for workers, as it "fits several groups". After a renaming, that name means only the twin, which mal is in.
- The plan does say `Make "Night shift"`, but not that there was one before.
- **Runs:** 3 of 3, for each of the three ways.
- **Promise:** docs/cli.md: "brings back nobody who was removed or has left", and "A name means the group of that name which you made".
- **Cause:** `crates/cli/src/member/roster/known_groups.rs:40` drops groups that the device is out of, and knows only their latest names. Line 57 guards a leave only if she has a second device. Line 80 then says to make it.
- **Rule:** a roster never makes a group under a name that it has made or filled before, unless told to.

**Fix.** A roster makes no group under a name that it has used before on this device, or that a group has which the user had made or accepted and is now out of. Those rows have a problem, and `hawser create` says that a new group is meant. The device keeps a keyed number for each name, so this outlasts a trimmed history.

**What is left.** A group that is renamed before any roster of this release has run on that device leaves no trace of its first name there.

**Tests.** `a_roster_makes_no_twin_of_a_group_that_has_been_renamed_or_that_its_clerk_is_out_of`, and `audit/bugs/pilot/xw1_a_roster_remakes_a_group_that_its_clerk_left.py`.

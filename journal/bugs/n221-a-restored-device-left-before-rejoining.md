# A restored device's command ended before it had rejoined its other groups

Bug: N221

Found by: [an independent trial](../runs/reading-and-lists-were-tried-as-a-user.md).

**How it showed.** A home was put back from a backup, 30,000 messages and one change of its key behind in one group. `send` to another group succeeded, and the next message in the first was lost to it, in a gap.
Release 0.1.0 got that message. With no backlog, both did.

**Cause.** A device learns that it must rejoin only when it reads its original's commit. Commands had [stopped waiting for other groups](../decisions/catching-up-is-per-group.md), and stayed only for work that was already known.

**Options.**

- *Wait for all whenever the store is not proved to be the latest.* That is after every reboot, and at every start other than on Linux, so those would wait for every backlog again.
- *Stay two seconds more.* That only changes how long the backlog must be.
- *Tell a restore from a reboot.* Chosen. The mark file's time of change outlasts a reboot, and no copy keeps it. A save that finds it changed sets a note, which stays until every group has caught up.
  While it is set, a command that has succeeded with a relay stays for all groups, within its `--timeout`.

**Cost.** A kill between writing the mark and committing, and the first command after the upgrade, also look like a restore. Each costs one such wait.
A disk that is rolled back block by block looks like a reboot, so the guide says to run `status` after that.

**Test.** `a_restored_device_has_rejoined_every_group_when_its_first_command_ends`.

# A restart can ignore a connected device that saw a removal

Bug: XO2

Found by: the independent test of the operator's tools at `598afa08`. What follows is of that commit.

- **Steps, first case.** Ana's tablet enrols by `--another-device` before the backup. After the backup an ordinary member seats it, and it removes Eve, with exit code 0. After the restore the tablet connects and stays connected. Ana restarts the group on her phone.
- **Second case.** Dan is added after the backup, and reads that Eve has left. After the restore he connects before Ana does, and stays connected. Ana restarts.
- **Expected.** Eve is left out. **Got.** Eve is seated with no warning, and reads Ana's next message.
- **Controls.** The tablet is seated before the backup. Ana connects before Dan.
- **Promise.** docs/operations.md: a restart "waits for every device that could have removed anybody", and "leaves out whoever the backup or any connected member no longer has". R142, P6. It is not BR1: both devices are valid, are in the backup, and are connected.
- **Cause.** crates/sequencer/src/state/frozen.rs:71-80 drops the report of a device that no roll has shown yet. crates/sequencer/src/sequencer/restarts.rs:72 never asks it again. An admin's device that an ordinary member seated is in no witness's roll, so it is not awaited either.
- **Rule.** Keep every report, or ask again whenever a roll shows a new device. Await every valid device of an admin's account.

**Fix.** The report of a device that no roll shows is held, and counts as soon as one does. And a restart waits for every valid device that an admin had before the restore.
Linked devices were at first left out, as they were blamed for stopping the restarts in `598afa08`'s fixture. That was wrong: its tablet is in the admin's own roll and newer than the backup, which is [BR1](br1-a-restart-misses-an-unwitnessed-removal.md)'s case.

**Cost.** Both need the upgrade to be finished. A group holds the 16 reports of the latest epochs, and a device whose report is dropped is asked again when it next connects. An admin's device that was never in the group is awaited too.

**Tests.** `a_restart_waits_for_every_device_of_an_admins`, `a_restart_waits_for_an_admins_linked_device_that_no_witness_has_seen`, `the_report_of_a_member_whom_the_backup_lacks_counts_once_a_roll_shows_him`, and `audit/bugs/restores/xo2_a_restart_ignores_a_connected_device_that_saw_a_removal.py`.

# If disks and programs from before `finish-upgrade` are put back, devices are told of the rollback, but `admin status` is not

Bug: ZA6

Found by: the independent test of the fixes that followed `598afa08`.

Open: If disks and programs from before `finish-upgrade` are put back, devices are told of the rollback, but `admin status` is not.

- **Harm.** Minor. Devices are told, but `admin status` exits with 0, until the relays are upgraded again and such a device reconnects.
- **It takes** images from before the upgrade, put back after `finish-upgrade`.
- **Runs.** 3 of 3; control (upgrade not finished) 2 of 2. **Promise.** D14.
- **Cause.** The old program cannot verify a tag that names a branch, so takes it for a forgery. It is a cost of the new format.
- **Rule.** Probably only a line in docs/upgrades.md and the decision, as the old program cannot be changed.
- **Script.** za6_status_misses_a_rollback_to_images_that_have_the_old_program.py, with `HAWSER_PREVIOUS`.

**Fix.** None has been tried.

**Test.** `audit/bugs/restores/za6_status_misses_a_rollback_to_images_that_have_the_old_program.py`, expected to fail.

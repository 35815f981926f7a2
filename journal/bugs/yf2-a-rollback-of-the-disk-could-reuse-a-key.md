# Without `XDG_RUNTIME_DIR`, a rollback of the disk could reuse a key

Bug: YF2

Found by: the review of what the guides admit, at `598afa08`.

**How it showed.** SECURITY.md said so. Under cron or in a container, a device whose file system was put back to a snapshot, with no reboot, took its store for the latest.

**Cause.** The [proof of that](../decisions/copies-change-keys-first.md) has one mark that a rollback of the disk cannot bring back: a file in memory. If there was nowhere to put it, or writing it failed, the other marks were taken as enough.

**Fix.** There is no proof without that mark. It goes in a folder that only the user can change, on a `tmpfs`: under `XDG_RUNTIME_DIR`, or else `/dev/shm`.

**Cost.** A device with neither, as on Android, changes its key after each start, in each group that it writes to. So does one whose every command has a new container. Every device does so once after the upgrade, as the mark has moved.

**Tests.** `a_rollback_of_the_disk_is_noticed_with_or_without_a_folder_in_memory` and `a_folder_that_others_could_write_to_proves_nothing`.

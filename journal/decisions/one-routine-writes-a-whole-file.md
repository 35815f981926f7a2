# One routine writes a whole file

**Problem.** "Write, sync, rename, sync the folder" was written out ten times, in five crates. Three bugs were gaps in some of the copies:
[no sync of the folder](../bugs/xu4-a-saved-backup-was-gone-after-a-power-cut.md), [a need for hard links](../bugs/xu5-nothing-could-be-saved-on-a-drive-without-links.md), and [drafts that outlived a signal](../bugs/xu11-a-stopped-backup-left-a-hidden-file.md).

**Decision.** The crate [`disk`](../../crates/disk) has the only copy, and `only_the_disk_crate_writes_a_whole_file` refuses others. It is a crate of its own because the archive, the cluster and the client share no other that does I/O.

A relay's folders have one writer, so their drafts keep their fixed names, and the next attempt replaces what a crash has left. A user's folder may be on any drive, and needed two choices.

| To leave nothing when killed | |
|---|---|
| Handle signals | Not SIGKILL or a power cut, and a library must not take its program's signals |
| Unlink the draft at once, and copy it at the end | Needs twice the room, on the drives that have least |
| **`O_TMPFILE`, and else a locked draft that a later one deletes** | Chosen. On exFAT, NFS and macOS a killed command leaves `hawser-draft-…` until the next saves in that folder, a minute or more later |

The prefix is new, as a `hawser-partial-…` of 0.2.0 may be somebody's only backup.

| To replace no file, with neither `RENAME_NOREPLACE` nor links | |
|---|---|
| Reserve the name with `O_EXCL`, and rename over it | The first idea. Another enrolment could read the empty key file, and a crash would leave an empty backup under the right name |
| **Look and rename under a lock on the folder** | Chosen. It keeps out only other Hawser processes |

**A wrong step.** Drafts with fixed names at first deleted whatever had the name. That would have emptied `a_node_whose_disk_has_failed_ends_without_waiting_for_a_hung_write`, which puts a pipe there, so they truncate as before.

**Cost.** A user's file takes two more syncs. A relay's takes the same syncs as before, and one more `unlink`.

# Nothing can be saved on a drive that has no hard links

Bug: XU5

Found by: the independent test as a member of the public at `598afa08`. What follows is of that commit.

Open: Nothing can be saved on a drive that has no hard links.

**Harm:** broken promise. **Takes:** plain use: the guides say to keep backups and the key file elsewhere.

**Steps.** Mount exFAT through FUSE. Run `backup`, `export`, `save`, `admin backup` and `enrol --key-file` onto it.

**Expected:** the files, as `cp` and `hawser init` manage. **Got:** all five fail with "Operation not permitted", even for root. So does `admin appoint-clerk` in a folder there (once).

**Promise:** R96, R131.

**Cause** (read): `persist_noclobber` falls back to a hard link where `RENAME_NOREPLACE` is missing (cli/src/member/files.rs:161, cli/src/admin/backup.rs:81, cli/src/admin/clerks.rs:64). The key file always needs one (client/src/native/seal.rs:118).
The kernel's own FAT drivers were not available. There the key file should fail, and the others work.

**Rule:** XU4's one function falls back to reserving the name with `O_EXCL`, and renaming over it.

**Fix.** None has been tried.

**Test.** `audit/bugs/operator/xu5_nothing_can_be_saved_on_a_drive_without_links.py`, expected to fail.

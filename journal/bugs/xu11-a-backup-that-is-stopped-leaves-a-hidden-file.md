# A backup that is stopped leaves a hidden file

Bug: XU11

Found by: the independent test as a member of the public at `598afa08`. What follows is of that commit.

Open: A backup that is stopped leaves a hidden file.

- **Steps.** Stop a waiting `admin backup` by SIGTERM or Ctrl-C. Each time a hidden `.tmpXXXXXX` stays. An `export` that died while writing left `hawser-partial-XXXXXX`, which is plaintext (once)
- **Promise.** None in words
- **Cause.** cli/src/admin/backup.rs:44
- **Rule.** A draft has no name until it is whole

**Fix.** None has been tried.

**Test.** `audit/bugs/operator/xu11_a_stopped_backup_leaves_a_hidden_file.py`, expected to fail.

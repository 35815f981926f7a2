# A large history could not be backed up

Bug: RP5

Found by: the review of the rules for a person's data at `598afa08`.

**How it showed.** A backup of over 512 MiB failed whole.

**Cause.** The file was made, and checked, in memory.

**Fix.** It is written a parcel at a time. A restore reads it twice: once to check all of it, and once to take it in. See [the decision](../decisions/history-carries-all-that-is-shown.md). No file of over 512 MiB has yet been timed. The bindings still pass a backup as one array.

**Tests.** `a_backup_is_written_and_read_a_parcel_at_a_time`, and `audit/bugs/run.py BIN RP5`.

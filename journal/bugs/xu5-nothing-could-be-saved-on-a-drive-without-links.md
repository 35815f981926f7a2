# Nothing could be saved on a drive without hard links

Bug: XU5

Found by: the independent test of the guides' commands at `598afa08`.

**How it showed.** On exFAT under FUSE, `backup`, `export`, `save`, `admin backup` and `enrol --key-file` failed with "Operation not permitted".

**Cause.** To replace no file, they renamed with `RENAME_NOREPLACE` or made a hard link. That drive has neither.

**Fix.** The [one routine](../decisions/one-routine-writes-a-whole-file.md) then looks and renames under a lock on the folder.

**Test.** `a_saved_file_outlasts_a_power_cut_on_a_drive_with_links_or_without`, and `without_links_one_of_many_rivals_gets_the_name`.

# A saved backup was gone after a power cut

Bug: XU4

Found by: the independent test of the guides' commands at `598afa08`.

**How it showed.** `backup` and `export` exited with 0. A copy of the ext4 image, taken at once, had only `hawser-partial-XXXXXX`.

**Cause.** `write_new` synced the file and renamed it, and never synced the folder. `save` and `admin appoint-clerk` had the same gap.

**Fix.** Every whole file is written by [one routine](../decisions/one-routine-writes-a-whole-file.md), which syncs the folder.

**Test.** `a_saved_file_outlasts_a_power_cut_on_a_drive_with_links_or_without`, and `only_the_disk_crate_writes_a_whole_file`.

# A `save` that was killed left part of a file under its name

Bug: N175

Found by: an independent tester of the command line.

**How it showed.** `hawser save` was killed while it wrote a file of 25 MiB. Part of the file stayed under the final name, and a repeat failed with "File exists".

**Cause.** The file was written in place, and removed only after an error.

**Fix.** It is written as `hawser-partial-` and some letters in the same folder, and is given its name once it is whole and synced. It still replaces nothing.

**Cost.** A command that is killed leaves that partial file for its user to delete.

**Test.** `a_save_that_is_killed_leaves_nothing_under_the_files_name` fails without the fix.

**Attacked independently** on real relays. Nothing was found, but no signal landed in the middle of a write.

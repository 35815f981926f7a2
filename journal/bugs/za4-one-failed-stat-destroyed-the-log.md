# One failed `statx` at a start destroyed the log

Bug: ZA4

Found by: the independent test of the fixes to rollbacks and restores.

**How it showed.** One EIO as a lone relay started left 61 bytes of a log of 250 kB. `598afa08` does the same.

**Cause.** `raft-engine` passes over a file that it cannot stat, and then makes the first file afresh. The fix of YA2 watched only reads.

**Fix.** The folder is listed first. Until the engine has opened every file in it, it may make and cut none, and the start fails.

**Test.** `a_file_that_a_start_has_passed_over_is_neither_replaced_nor_taken_for_missing`, and its script in `audit/bugs/restores`.

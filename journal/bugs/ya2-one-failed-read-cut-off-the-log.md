# One read that failed during a start cut a sound log off

Bug: YA2

Found by: the second independent test of the core at `598afa08`.

**How it showed.** One `pread` failed with EIO as each relay started. The log's last file was cut from 2.3 MB to 77 kB, and only then set aside. None of 100 confirmed messages could be read.

**Cause.** `raft-engine` takes any error in its last file for a torn write, and truncates.

**Fix.** [Its files are wrapped](../../crates/cluster/src/driver/recovery_guard.rs). After a failed read, a cut is refused and the start fails. A cut is also undone if the log then proves damaged, so what is set aside has all that followed the damage. The tail is held in memory meanwhile, 32 MiB or so at most, so a crash at that moment still loses it.

**Test.** `a_read_that_fails_at_a_start_cuts_off_nothing`, `a_log_that_is_found_damaged_keeps_all_that_follows_the_damage`, and `audit/bugs/durability/ya2_one_read_error_cuts_off_the_log.py`.

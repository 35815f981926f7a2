# A command panicked if it could not write to its standard error

Bug: V11

Found by: the independent test of devices at `414cbc76`.

With `2>>log` on a full disk, an offline `send` exited with 101.

**Cause.** The `eprintln` of `anstream` forgives only a closed pipe.

**Fix.** The program's own ignores every error.

**Test.** `a_full_standard_error_changes_no_exit_code`.

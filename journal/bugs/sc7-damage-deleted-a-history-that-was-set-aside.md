# Damage to a log deleted a history that had been set aside

Bug: SC7

Found by: the independent test of the operator's tools at `e8b29c23`, as a lead from reading the code.

**How it showed.** In a test, a node that had a `damaged/diverged-1` was started on a rotten log. The folder was gone.

**Cause.** To keep only the last damaged log, a start removed all of `damaged`.

**Fix.** If that holds a sound history, the damaged log goes to `damaged/log`, and replaces only that.

**Test.** `damage_to_a_log_does_not_delete_a_history_that_was_set_aside`.

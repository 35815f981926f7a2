# A `revoke` that timed out in an outage seemed to stand

Bug: HE3

Found by: the independent test of the fixes to relays at `ea4ca490`.

**Cause.** The fix of [SE8](se8-small-untrue-statements.md) gave it the usual advice, that any order which was given still stands. None had been.

**Fix.** The error begins "no node is ready, so no account has been changed". The usual advice still follows.

**Test.** `the_commands_on_accounts_give_up_at_the_operators_timeout`.

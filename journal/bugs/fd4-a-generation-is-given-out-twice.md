# A generation of operators' keys is given out twice

Bug: FD4

Found by: the independent test of the fixes at `ea738072`.

**How it showed.** The relays' machines were restored from before a `revoke-operators`. A second operator ran the command again, and the key that the first run had made still worked.

**Cause.** The new generation was one more than the nodes and `federation.toml` knew of, and the restore had erased the first from those. It came with HC2's fix.

**Fix.** The folder's own certificate counts too. As a folder may be as old as the backup, a new generation is also at least the cluster's time in milliseconds.
The time can only raise the number, so no wrong clock has a new key refused, or spares one that anything has a record of.
A key would outlast this only if every record of it were lost, and most nodes' clocks were then behind where they stood when it was made.

**Test.** `a_revocation_ends_the_key_of_one_that_a_restore_has_erased`.

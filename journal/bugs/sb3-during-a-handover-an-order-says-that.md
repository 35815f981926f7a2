# During a handover, an order says that a cold start waits for nodes that are running

Bug: SB3

Found by: the independent test of upgrades and restores at `9c3e7339`.

**How it showed.** While shards change their leaders, the operator is told that a cold start waits for nodes that are running.

**Cause.** By the code, a shard counts as stranded as soon as it has no leader and no peer has yet reported. About one order in 40 shows it.

**Fix.** A node says that a cold start lacks others only once it has had no leader for two election timeouts, and no peer says that it is caught up. A true cold start is reported up to 3 s later.

**Test.** `no_handover_or_restart_is_called_a_cold_start`.

# During a handover, an order says that a cold start waits for nodes that are running

Bug: SB3

Found by: the independent test of upgrades and restores at `9c3e7339`.

Open: During a handover, an order says that a cold start waits for nodes that are running.

**How it showed.** While shards change their leaders, the operator is told that a cold start waits for nodes that are running.

**Cause.** By the code, a shard counts as stranded as soon as it has no leader and no peer has yet reported. About one order in 40 shows it.

**Not reached.** No fix has been tried.

**Test.** [`sb3_a_handover_is_called_a_cold_start.py`](../../audit/bugs/releases/sb3_a_handover_is_called_a_cold_start.py), expected to fail.

# One cut link can stop a cold start

Bug: ED4

Found by: the independent test of the fixes at `2cdb0b93`.

Open: After a power cut to all relays, one cut link between two of them can keep writes stopped until it is back; nothing is lost.

**How it showed.** Of five relays, two could not reach each other. `resume` exited with 5, two of six shards had a leader, and status suggested declaring a running node dead.

**Cause.** A shard's candidate must hear every node, and is chosen whatever it hears. FD2's fix covers only links between other nodes.

**Not reached.** Among equal logs, a node that hears all could stand.

**Test.** [`ed4_fd2_remains_on_default_shards.py`](../../audit/bugs/votes/ed4_fd2_remains_on_default_shards.py), expected to fail.

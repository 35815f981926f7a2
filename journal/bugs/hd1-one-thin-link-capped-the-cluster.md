# One relay's thin link capped the cluster's writes

Bug: HD1

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** With one relay of three on 0.3 Mbit/s, the other two took 600 messages in 42 s, against 3 s.

**Cause.** N470's fix held writes to a lagging region's rate, or to half of what they had been when it began to lag.

**Fix.** [That was undone](../decisions/writes-slow-down-for-a-thin-region.md), and N470 is open.

**Test.** [`hd1_one_thin_link_caps_the_cluster.py`](../../audit/bugs/core/hd1_one_thin_link_caps_the_cluster.py).

# A slow disk holds up every backlog of its relay

Bug: ZJ1

Found by: the independent test of the changes to the relays' speed. [Home copies](../decisions/history-crosses-once.md) caused it.

Open: A relay whose disk is slow to read holds up every backlog that it serves, and keeps those devices.

**How it showed.** With 400 ms added to each of one relay's disk reads, a device read 3.6 MB through it in 8.5 and 14.7 s, where `598afa08` took 1.4 and 1.8. At 1,500 ms it took 54 s, against 5.6.

**Cause.** By reading, a node asks its own disk first for every segment of its region's shards, and a search passes over a slow holder only when it decodes.

**Fix.** None has been tried.

**Test.** `audit/bugs/durability/zj1_a_slow_disk_now_holds_every_backlog_of_its_relay.py` is expected to fail.

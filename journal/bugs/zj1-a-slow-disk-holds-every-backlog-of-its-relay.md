# A slow disk holds up every backlog of its relay

Bug: ZJ1

Found by: the independent test of the changes to the relays' speed. [Home copies](../decisions/history-crosses-once.md) caused it.

**How it showed.** With 400 ms added to each of one relay's disk reads, a device read 3.6 MB through it in 8.5 and 14.7 s, where `598afa08` took 1.4 and 1.8. At 1,500 ms it took 54 s, against 5.6.

**Cause.** By reading, a node asks its own disk first for every segment of its region's shards, and a search passes over a slow holder only when it decodes.

**Fix.** A node's own disk is slow for 10 s once a read with under eight others ahead of it has taken 150 ms. The copies that wait for it are then sought from the keepers, here or in other regions, and its own are the last resort.
A long queue alone does not count. When every disk is busy, asking another's would only add the links' cost.

**Cost.** The first reads in each 10 s wait up to 250 ms, and are made twice.

**Tests.** `a_node_whose_disk_is_slow_reads_from_keepers_and_from_its_own_copies_once_it_recovers`, and `audit/bugs/durability/zj1_a_slow_disk_now_holds_every_backlog_of_its_relay.py`.

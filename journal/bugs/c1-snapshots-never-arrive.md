# A relay that needed many snapshots fetched their first parts for ever

Bug: C1, F2
Found by: the independent test of the core at `414cbc76`

A relay needed 42 snapshots of 0.7 MB, over 10 Mbit/s. After 153 s it had none, and its peers had sent 169 MB.

**Cause.** Shards took strict turns at each peer, and a peer forgets a snapshot 3 s after the last request for it. With many shards, every turn came too late, and began again.

**Fix.** A shard that has part of a snapshot goes first. So a peer sends one snapshot to its end before it is asked for another, and holds only that one in memory.

**Cost.** Other shards wait at that peer for as long as one snapshot takes.

**Test.** `many_shards::it_finishes_its_snapshots_though_each_takes_several_fetches`.

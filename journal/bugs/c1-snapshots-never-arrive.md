# A relay that needed many snapshots fetched their first parts for ever

Bug: C1, F2
Found by: the independent test of the core at `414cbc76`

A relay needed 42 snapshots of 0.7 MB, over 10 Mbit/s. After 153 s it had none, and its peers had sent 169 MB.

**Cause.** Shards took strict turns at each peer, and a peer forgets a snapshot 3 s after the last request for it. With many shards, every turn came too late, and began again.

**Fix.** A shard that has part of a snapshot goes first. So a peer sends one snapshot to its end before it is asked for another, and holds only that one in memory.

**Cost.** Other shards wait at that peer for as long as one snapshot takes.

**Test.** `many_shards::it_finishes_its_snapshots_though_each_takes_several_fetches`.

**What is left.** The livelock has ended, but downloads still begin again. Of three relays, the one behind was ready after 92 and 95 s, and its peers sent about 100 MB for 29 MB.
Of five, with one neighbour, it had 40 of 42 snapshots after 153 s and 245 MB, which fails the reproduction. The likely cause, which was read and not traced, is that
`CatchUp::choose` leaves a source as soon as it is not among the best, and `Download::resume` then drops its parts. No test shows that yet.

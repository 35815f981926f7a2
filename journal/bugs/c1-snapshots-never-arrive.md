# A relay that needed many snapshots fetched their first parts for ever

Bug: C1, F2

Found by: the independent test of the core at `414cbc76`

**How it showed.** A relay needed 42 snapshots of 0.7 MB, over 10 Mbit/s. After 153 s it had none, and its peers had sent 169 MB.

**Cause.** Shards took strict turns at each peer, and a peer forgets a snapshot 3 s after the last request for it. With many shards, every turn came too late, and began again.
Also, a download began again elsewhere whenever its source looked slow, as sending a snapshot makes it do.

**Fix.** A shard that has part of a snapshot goes first, and keeps to its source until that refuses, falls silent or hangs. A snapshot that its source loads again has the same id, so the download goes on where it was.

The first of those was tried alone. Peers then still sent 100 to 245 MB for 29 MB, and of five relays the one behind had 40 snapshots after 153 s.

With all three, it had all 42 after 81 s, and of three relays after 87 s. Peers still sent 109 and 98 MB, and we did not trace what the excess is.

**Cost.** Other shards wait at that peer for as long as one snapshot takes, and a snapshot is finished over a thin link though a better one may have come up.

**A related wait.** One more byte in a report shifted the timing of `nodes_on_thin_links_delay_nobody_else_and_catch_up_from_their_neighbours`, which then failed. A shard that was 120 entries behind had fetched up to a payload
that it had expected since its link was thin, and waited 1.9 s for it. A follower that is fetching now waits for no payload that it has known of for a second.

**Tests.** `it_finishes_its_snapshots_though_each_takes_several_fetches` and `a_snapshot_that_fills_a_link_is_finished_from_where_it_was_begun`. The second bounds the bytes sent, but also passes if a download may leave a slow source, so only real relays have shown that part.

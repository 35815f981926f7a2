# With one link down, status says that writes have stopped

Bug: S18

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** With one link down, leadership goes back and forth for ever, and status says that writes have stopped while they go on.

**Cause.** A peer that one shard had left out was taken to have no vote in any. And leaders that had given way, as they could not hear each other, were given their shards back as soon as they had caught up.

**Fix.** `spare_nodes` is negative only if the shard has no leader or the peers that say they vote are too few. A healthy leader gives a shard only to a node that hears as many voters as it does.

**Cost.** While a link is down, the shards of the nodes at its ends may stay outside their home regions.

**Test.** `one_lost_link_between_leaders_moves_their_shards_once_and_never_looks_like_a_lost_quorum` in [`cut_links.rs`](../../crates/cluster/tests/cluster/scenarios/cut_links.rs).

# One stale relay lets a restored minority start cold

Bug: GC2

Found by: the independent test of the fixes at `8495624a`.

Open: If the cluster grows while a relay is cut off, and a minority is then restored from before that, with its old `federation.toml`, on the same side of the partition, they form a second cluster and can fork a group.

**How it showed.** One of three relays was cut off, and the list grew to five. The other two founders were restored from before that, on its side of the partition. The three started cold with no operator, and a group forked.

**Cause.** A cold start waits for the operator only if no node has had a leader since it started. A node that had one long ago vouches for nothing.

**Tried.** A node now pledges to no cold start that lacks a node of its own configuration. That ends the case in which the restored relays have today's `federation.toml`, as the guide asks, and the script holds.
By reading, whole images with their old settings still fork. Making every cold start wait for the operator would end that, and was not built.

**Test.** [`gc2_a_restored_minority_starts_cold.py`](../../audit/bugs/votes/gc2_a_restored_minority_starts_cold.py) covers the case that is fixed. None shows the rest.

# A restarted node that skipped its arrival by a snapshot repeated it without end

Bug: N10

Found by: the archive's table of losses; by whom is not recorded.

**How it showed.** In the table of losses, whose log is trimmed at once, a restarted node had its arrival logged every second. Each time the others restored a snapshot, and could vouch for nothing
until they had listed their disks. Two tests hid this by no longer trimming the log.

**The cause.** A node learned of its [arrival](../../crates/archive/src/replica/arrival.rs) only by applying that entry, which it never does if it restores a later snapshot.

**The fix.** Snapshots carry each node's last arrival.

**What it cost.** Up to 11 bytes for each node in each shard's snapshot, whose format has changed.

**Tests.** `every_remedy_finishes_and_fits_on_small_clusters` and `new_nodes_are_not_counted_on_for_having_lacked_nothing_before_they_had_slots` now trim throughout, and the second fails without the fix.
`any_minority_can_be_lost_as_soon_as_a_blob_is_stored` keeps its limit of 300 bytes for the snapshot without the arrivals, and limits those separately.
That was checked independently: the limit is the same for all that the snapshot held before, and trimming throughout is stricter.

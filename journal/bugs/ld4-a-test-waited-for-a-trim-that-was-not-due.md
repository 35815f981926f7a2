# A test waited for a trim that was not due

Bug: LD4

Found by: `make test` at `c75d816`.

**How it showed.** The test of a tree that every disk has lost gave up waiting. With 90 copies running at once, 18 of 180 did.

**Cause.** It wanted at most two entries in each log. In all 18, shard 0 had logged three after its snapshot, which is too few for another.

**Fix.** It waits until all that was logged before the clocks moved has been trimmed. It still asserts that the tree could not be read.

**Test.** `a_group_whose_tree_is_lost_from_every_disk_gets_it_from_a_member_and_removes_another`.

# One stale relay lets a restored minority start cold

Bug: GC2

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** One of three relays was cut off, and the list grew to five. The other two founders were restored from before that, on its side of the partition. The three started cold with no operator, and a group forked.

**Cause.** A cold start waited for the operator only if no node had had a leader since it started. A node that had one long ago vouches for nothing.

**Fix.** Each node that has restarted [waits for the operator](../decisions/a-full-restart-waits-for-the-operator.md) itself, whatever the others have seen. That entry has the cost.
A node also pledges to no cold start that lacks a node of its own configuration. By itself that had left whole images, with their old `federation.toml`, free to fork.

**Tests.** `a_node_that_was_cut_off_while_the_list_grew_does_not_start_cold_with_restored_ones`, and on real relays
[`gc2_a_restored_minority_starts_cold.py`](../../audit/bugs/votes/gc2_a_restored_minority_starts_cold.py).

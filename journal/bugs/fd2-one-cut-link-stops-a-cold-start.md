# One cut link stops a cold start

Bug: FD2

Found by: the independent test of the fixes at `ea738072`.

**How it showed.** Five relays came back from a power cut, but two could not reach each other. `resume` reached all five, printed nothing, and timed out.

**Cause.** A node took the operator's word only if it heard every other node. Those two dropped it, and the rest waited for them to have it. It came with GC2's fix.

**Fix.** Each report says whether its node lacks nothing but the word. A node that misses some peer takes the word if another says so. To take it at any time would let a node keep it for a later cold start, with other disks.
`resume` also says whom any node waits for. The node with a shard's best log still had to hear all the others, which was [ED4](ed4-one-cut-link-stops-a-cold-start.md).

**Cost.** One bit in each report, in version 16 of the peers' protocol.

**Test.** `two_nodes_that_cannot_reach_each_other_take_the_word_too`.

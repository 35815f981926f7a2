# Drained nodes split the vote

Bug: N180

Found by: the test of the fix of N162

Open: If a leader is lost and every relay that is left to vote is drained or leaving, they split the vote, so writes can pause for ten seconds in place of one; nothing is lost.

**How it showed.** In the simulator two of three nodes were drained, and the leader lost its power. Over 40 seeds the election took from 1.4 to 10.6 s, and 1.5 s at the median. With no node drained it took 0.7 s in all 40.
The simulator's nodes beat in step, which makes a tie likelier than on real machines.

**Cause.** A node that would rather not lead [waits its turn](../crates/cluster/src/shard/election.rs) only behind nodes that are eager to. If none is, all stand at once, and only the jitter of their later tries parts them.

**What would fix it.** A drained or leaving node could also wait for the others that are ahead of it in the shard's order.

**Test.** `drained_nodes_elect_a_leader_at_the_first_try` is expected to fail.

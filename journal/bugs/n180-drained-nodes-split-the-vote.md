# Drained nodes split the vote

Bug: N180

Found by: the test of the fix of N162

**How it showed.** In the simulator two of three nodes were drained, and the leader lost its power. Over 40 seeds the election took from 1.4 to 10.6 s, and 1.5 s at the median. With no node drained it took 0.7 s in all 40.
The simulator's nodes beat in step, which makes a tie likelier than on real machines.

**Cause.** A node that would rather not lead [waited its turn](../../crates/cluster/src/replica/election.rs) only behind nodes that were eager to. If none was, all stood at once, and only the jitter of their later tries parted them.

**Fix.** A drained or leaving node also waits for the others that are ahead of it in the shard's order, and might win.

**Cost.** It waits half an election timeout for each of those that does not stand. No format or protocol has changed.

**Test.** `drained_nodes_elect_a_leader_at_the_first_try` fails without the fix.

**Attacked independently** on real relays. Nothing was found.

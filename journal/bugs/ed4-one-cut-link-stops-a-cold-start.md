# One cut link can stop a cold start

Bug: ED4

Found by: the independent test of the fixes at `2cdb0b93`.

Open: After a power cut to all relays, writes stay stopped while every relay with a shard's longest log has a link cut; nothing is lost.

**How it showed.** Of five relays, two could not reach each other. `resume` exited with 5, two of six shards had a leader, and status suggested declaring a running node dead.

**Cause.** A shard's candidate must hear every node, and is chosen whatever it hears. FD2's fix covers only links between other nodes.

**Fix.** Nodes with equal logs take turns to stand, 2.4 s apart, so one that hears all does. The tester's script then held on five real relays.

**What is left.** A node with a shorter log cannot lead, since the rest of the longest may have been acknowledged. Under load the last leader often has the longest alone.

**Not reached.** A third node could pass reports and pledges on between the two.

**Tests.** `a_node_with_as_good_a_log_stands_in_for_a_candidate_that_has_lost_a_link`. `a_cold_start_ends_although_the_only_node_with_the_best_log_has_lost_a_link` is expected to fail.

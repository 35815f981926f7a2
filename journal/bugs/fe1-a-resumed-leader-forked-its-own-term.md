# A leader that was resumed with its memory forked its own term

Bug: FE1

Found by: the simulator, in the test of [N44](n44-a-relay-resumed-with-its-memory.md) on even lists.

**How it showed.** A leader's process was put back by 5 s, and took a proposal. Nodes then applied different entries at one index, on lists of 3, 4 and 6. That happened even with every node up, and the leader told at once to halt.

**Cause.** It gave the indexes of entries that it had forgotten to new ones, in the same term, and Raft takes those to be equal. They stayed in its own log through the restart, and in those of followers that had missed the originals.

**Fix.** There are [three rules](../../crates/cluster/src/replica/equivocation.rs).

- A leader whose monotonic clock has leapt by two link timeouts, or 4.8 s, steps down before it appends anything. With one timeout, `a_loaded_machine_holds_no_elections` failed.
- It sends no entry on a new connection until a quorum has confirmed it afresh.
- When a peer shows that the machine was resumed, it cuts off the uncommitted entries that it made as leader, and only then exits. If it was only suspended, that is as if it had never synced them.

N44 has the cases that these miss. On an even list [a quorum now confirms every entry](../decisions/a-quorum-confirms-every-entry.md), so they matter only on an odd one.

**Not chosen.** To cut those entries off at every step-down would need no sign from a peer. But it would shorten a running Raft node's log in every ordinary failover, which the library does not provide for.

**Cost.** A follower that reconnects gets entries one round trip to a quorum later. A pause of 4.8 s to all relays at once now causes elections. No format has changed.

**Tests.** `an_even_list_outlasts_a_leader_that_is_put_back_with_its_memory` fails without any one of the rules. `a_leader_that_is_put_back_keeps_nothing_that_it_logged_before_it_was_found_out` has odd lists,
and `entries_that_are_cut_off_stay_so_and_others_take_their_place` the real log. No real process was put back.

# Restored founders formed a second cluster

Bug: R3

Found by: the independent review of `48cb672` (consensus). Its ledger of known faults lists all or part of it too.

Its last case, in which nobody can reach the restored relays, is closed because every cold start now [waits for the operator](../decisions/a-full-restart-waits-for-the-operator.md). That entry has the cost.
An expiry of old lists, and on loopback a check for copied files, had only narrowed it.
The tests are `restored_founders_whose_list_has_not_expired_do_not_fork_the_cluster` and, on real relays, `a_founder_that_is_put_back_from_a_copy_does_not_resume_while_the_others_are_down`.

**How it showed.** Three relays were backed up, the cluster grew to seven, and the three were put back with their configurations. They
became ready by themselves, and a group got two commits for one epoch. `admin status` listed only the three, and succeeded. Emptied founders
could do the same, since `may_found` was on by default.

**Cause.** A cold start waits only for the nodes in its own log and configuration. Newer nodes have higher ids, so they never dialled, and
would have been refused as strangers.

**Fix.**

- Every node dials the peers that it has no link with, whatever their ids, and offers its list
  ([`introductions.rs`](../../crates/cluster/src/cluster/introductions.rs)). Shard 0's leader does so for former members too. A node neither
  summons nor pledges until it has listened for three election timeouts. It then takes up the newest list of its lineage, and waits for that
  list's nodes. A ballot that such a list overtakes is not completed.
- The caller is a stranger, so it needs a node's certificate that is not that of a known former member. It is believed only by a node that has had no leader since it
  started. That also keeps a second cluster that has already formed from mixing its logs into the first.
- Founding takes a [permit](../../crates/relay/src/founding.rs), a file that `init` writes and that the relay deletes once it is in a cluster. `cluster.may_found` is off by default.
- `admin status` and `admin wait` fail if nodes that take devices disagree on the list for six seconds. The view with the newest list is preferred.

**Two holes in that fix,** both reproduced and closed.

- *The later nodes had all been removed once,* as when an addition is called off and then made after all. The restored founders refused them as former members, and
  forked the log with no partition at all. A removed node is still never believed, since its key may have been thrown away. But if it offers a list on which this
  list's members are a minority, a cold start waits for it. The operator empties the restored nodes or, if the claim is false, declares the caller dead.
- *An emptied node knows of no removals.* It took a false list from a removed node's key after a power cut, and passed it on to the sound nodes, which it struck off. A node with
  no list now believes a stranger only if all its peers have none either. An offer is judged afresh, with a new wait, if another list arrives before it is taken up.

The tests are `restored_founders_do_not_fork_a_cluster_that_grew_by_nodes_that_they_know_as_removed` and `a_removed_nodes_key_cannot_change_the_list_through_an_emptied_node`.
`a_removed_nodes_certificate_introduces_no_list_under_another_id` covers the check of the certificate. The costs are that a removed node's key can hold up a cold start until that node is
declared dead, and that an emptied node whose configured peers have all gone needs today's `federation.toml`.

**Why one case stayed open.** Take two histories. In one, three nodes lose power just after their backup, and start again. In the other, the cluster
grows, the three are put back, and they are cut off from the rest. The three have the same disks, files and messages in both. They must resume in the first, or
no cluster would survive a power cut without an operator, and so they resume in the second. The same holds if the others are down or paused. A longer wait only moves the boundary.
This argument was checked independently. Neither a clock nor a file outside the log helps: a power cut can last as long as a backup is old, and an image restores every file.

**Cost.** A cold start and a founding begin no sooner than 1.8 s after the last node starts. The `blackout` workload had stalled for 8.4 s
against a goal of 10 s, and in the simulator the wait adds 1.6 s. One run since then kept every promise but **missed that goal**, with 14.2 s, and 19.6 s for the loss of two regions.
It used a development build at a load average of about 100, so it does not show how much of that is the wait.
A release build of `a2c916f` was then run twice, and kept every promise in both. On a saturated machine it stalled for 13.6 s, and for 10.5 s on the loss of two regions.
With half of the cores idle, and the phones 2 ms late at p99, it stalled for 9.93 s and **10.03 s**, where it had been 8.4 s and 8.3 s. So the wait uses up the whole margin, and the second figure misses the goal by 0.03 s.
The wait cannot end early once every listed node has answered, since restored founders all answer each other at once.
In that run the first shards began their cold start 1.8 s after the last node had started, and all had leaders 0.85 s later. Each peer without a link is dialled about three more times a second, and one
node goes on dialling former members' addresses for good. A hello may carry a list. The key of a node that is certified but was never added can now
give a false list to a node that starts and finds no leader. It must know the list's lineage, which only members are sent, unless that node and all its peers are empty. An installation whose folder is read-only has one more step, to move the permit.

**Tests.** `a_minority_whose_whole_machines_go_back_to_before_the_cluster_grew_does_not_fork_it`,
`restored_founders_do_not_fork_the_cluster_if_one_new_node_reaches_one_of_them`, `emptied_founders_that_may_found_do_not_while_the_cluster_can_reach_them` and
`founders_that_are_put_back_after_all_were_replaced_do_not_resume`. On real relays, `a_founder_that_is_put_back_with_its_old_configuration_rejoins`,
`founders_whose_disks_are_emptied_do_not_found_a_second_cluster`, `status_fails_if_a_founder_was_put_back_out_of_the_others_reach`, and `audit/reproductions/consensus.py` with `fork`.
That last case is `restored_founders_that_no_other_node_can_reach_do_not_fork_the_cluster`.

**Tests that changed.** The runs with planted bugs set `may_found`, which they had by default. Without it, the relays whose skipped syncs lose every log stay down, and
`a_skipped_sync_is_caught` sees a broken P12 in place of P1. `a_config_is_checked_beside_the_running_relay` expected a warning that `may_found` is on by default. It now expects none by default, and that warning when it is set.
Both changes were checked independently. The planted runs have the setting that they had before, and the other test covers both settings, so neither is less strict.

**The simulators skip the wait before their first founding,** when no disk has been written, and at no other time. So every seeded scenario keeps the timing that it had.
Without the skip, two of them began at another phase of the heartbeats and failed. One had found [a real fault](n12-the-last-to-recover-blamed-itself.md), and the other had
[a limit that was never true at every phase](r7-small-leaps-added-up.md). Both are now tried at many phases. The wait before a founding is tested on real nodes, and by
`emptied_founders_that_may_found_do_not_while_the_cluster_can_reach_them`.

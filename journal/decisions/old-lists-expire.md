# An old list of nodes expires, and then only the operator can resume it

[Every cold start now waits for the operator](a-full-restart-waits-for-the-operator.md), however new its list. The date and the wait for new nodes remain, so that she can tell old images.

**The problem.** Nodes that are restored from images, out of everybody's reach, hold the same bits as after a power cut. So they resumed, as a second cluster ([R3](../bugs/r3-restored-founders-formed-a-second-cluster.md)).
That entry proves it unavoidable, but the proof assumes that a power cut of *any* length must end without an operator. That assumption is now dropped.

**The rule** ([`expiry.rs`](../../crates/cluster/src/expiry.rs)) has one period, the list's lifetime, which is a day.

1. Shard 0's leader logs the agreed time in the list, a hundred times a lifetime. A cold start whose last committed time is a lifetime ago waits for `hawser admin resume`.
   That command refuses if the operator's folder [has a node](../bugs/n210-resume-made-a-second-cluster.md) that the waiting nodes lack. Its word is kept only in memory, so no image holds it.
2. No change is completed while nodes that have been listed for less than a lifetime would be a majority.

Suppose that the restored nodes are a minority of today's voters. The others were all listed after the images were made, and by the second rule one of them was listed a lifetime ago. So the images have expired.
Ages are differences between logged times, so the second rule reads no clock. The first goes by the agreed time, so one wrong clock does not hold up a cold start.

| Option | Verdict |
|---|---|
| Every cold start needs an operator | It is the simplest, but a power cut at night would last until morning. [It was chosen later](a-full-restart-waits-for-the-operator.md). |
| A lifetime of an hour | Growth waits less, but an ordinary outage would need an operator. |
| Fix the lifetime at founding | An existing cluster would need a way to set it. It is `cluster.list_lifetime_s` instead, and lowering it weakens the guard for images that exist. |
| A day, and none on loopback | Chosen. A cluster on a laptop is off for days, and grows from one node. |

A test cluster on real machines would wait a day to grow from one node to three. So `--skip-wait` lets the operator promise that no earlier image will be started, much as `declare-dead` is a promise.

**Every cold start may be a restore ([N161](../bugs/n161-a-forgotten-device-enrolled-again.md)).** Its time is kept in the shard's membership, and the leader refuses earlier links and unregistered invitations, as it did after a proved rollback.
An entry of the sequencer's own could have been lost with the first leader, while the membership is that leader's first entry. `hawser invite` registers its invitations, so a true power cut voids only open links.
An invitation that the backup has as open still reopens. `resume --cancel-invitations` cancels those, and that part of N161 stays open.

**An emptied node remembers its peers ([N68](../bugs/n68-an-emptied-node-with-no-peer-left.md)).** A relay that is caught up [saves the members](../../crates/relay/src/learned_nodes.rs) beside its key, and treats them as configured.
It still believes no stranger. A node that `federation.toml` has as unlisted may have been added or removed since, so there the later file decides.

**What is still trusted.** The restored nodes' clocks must show the present, and the folder from which `resume` is run must be recent, or reach a running node.
A list that release 0.1.0 wrote has no time, and never expires. So an upgrade starts by itself after a stop of any length, and voids no link, but an image made under 0.1.0 has only the older guard.

**Cost.** One command after an outage of over a day. A day's wait when a cluster more than doubles or is mostly replaced. One entry in shard 0's log every 14 minutes. Promise D3 now says "within a day".
The wait of 1.8 s for a newer list stays, since it is the only guard on loopback, after `--skip-wait` and for those old images.

**Tests.** `restored_founders_that_no_other_node_can_reach_do_not_fork_the_cluster` was an expected failure, and now runs with a lifetime of 30 s. `a_rollback_that_nobody_has_proved_lets_no_forgotten_device_enrol` was one too,
and now tells the sequencer of the cold start. `an_emptied_node_whose_configured_peers_have_all_gone_rejoins` has moved to real relays, where the file is. Also on real relays are
`a_founder_that_is_put_back_out_of_reach_has_expired_and_is_not_resumed`, `a_cluster_that_was_down_for_days_resumes_at_the_operators_word` and
`a_restore_that_nobody_proves_does_not_revive_a_link_whose_device_was_revoked`. What is left of N161 is the expected failure `a_restore_does_not_revive_an_invitation_whose_device_was_revoked`.

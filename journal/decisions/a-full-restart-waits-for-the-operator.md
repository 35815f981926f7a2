# A cold start waits for the operator

It now does so only [if the list has expired or has no cap](a-power-cut-ends-by-itself.md).

**The problem.** Restored relays that nobody else can reach have the disks, and hear the silence, of a power cut. If they resume, they fork groups ([R3](../bugs/r3-restored-founders-formed-a-second-cluster.md))
or let revoked devices back in ([N161](../bugs/n161-a-forgotten-device-enrolled-again.md)). Each sign that was used to tell a restart from a restore has been wrong in some case.

**The rule.** A process that starts on a log takes part in a cold start only once it is *vouched for*: it has been level with every shard's leader, or `hawser admin resume` has given it the word.
That is one bit, in the memory of that process. So no disk or image holds it, and no node can have it for another.

A restored node is a new process, so it holds up any cold start that waits for it. If every node of a list is vouched for, none has lost an entry since, and a later list would be in the logs of a majority of them.

The command checks the folder, and asks two things that only the operator knows:
when the cluster last ran, if [the list has expired](old-lists-expire.md) ([K4](../bugs/k4-admin-resume-from-an-old-copy-of.md)), and whether the disks were restored.
`cluster.list_lifetime_s = 0` turns the rule off, as it did in `414cbc76`. No other value does.

| Option | Verdict |
|---|---|
| Wait only if the list is over a day old | Built, and deleted. It rests on the restored nodes' clocks, on a date that 0.1.0 never wrote, and on no change having skipped its wait. It does nothing for a recent backup's invitations. |
| Wait unless some node has had a leader since it started | Built, and deleted. That node may have been cut off long ago ([GC2](../bugs/gc2-a-stale-relay-lets-a-restored-minority-start.md)). |
| On loopback, wait only if a file's time of change shows a copy | Built, and deleted. A snapshot keeps that time, and so does a restore in place ([GC6](../bugs/gc6-a-restore-in-place-is-not-noticed.md)). |
| Give the word only to the node with the best log | Deleted. That node kept it until the list was next renewed, and could use it with nodes that were restored later. |
| Go on if the nodes that are vouched for meet every majority | Not built. It would spare a cluster of two the command after one reboot, but [R21's like argument](../bugs/r21-a-restart-stops-a-bare-majority.md) about even lists lost messages. |
| Devices refuse a list that is older than one they have seen | Not built. The device that forks in K4 never saw the newer list, and one that has read a later record already stops. After a true rollback every device would be locked out, and none could prove it. |
| Every restarted process needs its own voucher | Chosen. |

**Cost.** A power cut to half of the nodes or more lasts until an operator acts. So does a reboot in a cluster of one or two, and a restart of a cluster on a laptop. That weakens promise D3.
The command must reach every relay that has restarted. A cold start on loopback voids unused links, as it does elsewhere. The peers' protocol is version 16.
So that images of `414cbc76` stay harmless, new nodes still wait a day to be a majority.
The load harness, the audit, the bindings' tests and most tests of real relays have no operator, and turn the rule off. The tests of founders, rollbacks and upgrades leave it on.

**Tests.** `restored_founders_wait_for_an_operator_even_if_their_list_has_not_expired`, `each_node_that_has_restarted_needs_the_word_itself_and_only_once_it_waits`
and `a_node_that_has_caught_up_since_it_restarted_needs_no_word`.

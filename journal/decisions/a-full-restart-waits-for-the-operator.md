# Nodes that have all restarted wait for the operator

**The problem.** [An old list expires](old-lists-expire.md) after a day, but that rests on the restored nodes' clocks, on a date that release 0.1.0 never wrote, and on no change having skipped its wait.
Otherwise a restored minority still forked groups ([R3](../bugs/r3-restored-founders-formed-a-second-cluster.md)). Its disks and its peers' silence are just those of a power cut.

**The rule.** A cold start waits for `hawser admin resume`, unless one of its nodes has known a leader since its process started. The command checks the folder, and asks two things that only the operator knows:
when the cluster last ran, if the list has expired ([K4](../bugs/k4-admin-resume-from-an-old-copy-of.md)), and whether the disks were restored ([N161](../bugs/n161-a-forgotten-device-enrolled-again.md)).
Setting `cluster.list_lifetime_s` brings back the unattended start within that time.

| Option | Verdict |
|---|---|
| Devices refuse a list that is older than one they have seen | Not built. The device that forks in K4 never saw the newer list, and one that has read a later record already stops. After a true rollback every device would be locked out, and none could prove it. |
| Know a copy by its files' inodes and birth times | An image keeps those. It was later built, by the time of change, for loopback alone. |
| Wait on loopback too | Not built. A cluster on one machine has no partitions, and stops with that machine every day. |
| Wait unless a node has run throughout | Chosen. |

**Cost.** A power cut to every node now lasts until an operator acts, and so does a reboot of a cluster of one. That weakens promise D3. So that images of `414cbc76` stay harmless, new nodes still wait a day to be a majority.
The audit's relays set the lifetime when they are off loopback, as its checks have no operator.

**Tests.** `restored_founders_wait_for_an_operator_even_if_their_list_has_not_expired` and `a_cold_start_needs_no_operator_if_one_node_has_run_throughout`.

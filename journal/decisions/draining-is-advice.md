# Draining is advice, and a running relay always shows a device the way

**The problem.** A drained or leaving node turned devices away. That stopped writes when the last active node died ([N162](../bugs/n162-one-crash-left-no-node-for-devices.md)), so such nodes were made to take devices again after a timer.
That mechanism caused N187 and N192, and contradicted promise D21 ([N200](../bugs/n200-a-drained-node-can-take-devices.md)). It also did nothing for a device that knew *only* drained relays while an active one was up
([M9](../bugs/m9-a-device-could-be-stranded-for-good.md)). Those relays knew where it should go, and hung up on it.

**The rule.** Every voter that is caught up accepts devices. A drained or leaving one gives them a list without itself, and a device on an unlisted relay already keeps dialling the listed ones.
If no node is active, the drained ones list themselves, since an empty list is never sent. D21 now says that devices move off a drained node. To keep them off whatever happens, stop it.

| Option | Verdict |
|---|---|
| Refuse any drain after which a minority's loss could leave no active node | It keeps D21's old words, but does nothing for M9, and forbids replacing two nodes of three. |
| Send the list, and then hang up | A device that cannot reach the active nodes would have no relay, so the timer would stay. |
| Accept, and advise | Chosen. |

**Readiness is kept apart.** `/readyz` still fails on a drained node, as load balancers and scripts go by it. It passes while the node hears of no active peer that is caught up, because `hawser admin` needs some ready node.
That is now one expression with no timer, and no device is turned away by it.

**With no known relay running,** nothing in the cluster can help. So `hawser init --fallback-address` takes a name that the operator keeps pointing at some relay. Invitations carry it as a retired relay, which a device never
forgets and tries after the others. It is optional, as a user can also give an address in `HAWSER_RELAY`. The first attempt used the address as that relay's name too, and the test failed: a native device dials only a relay whose name has the form of a DNS name.

**Cost.** While every active node is down, a device on a drained one dials them about once a second, where it used to be told that the drained ones were in service. No stored format or protocol changed.

**Tests.** `a_device_that_knows_only_drained_relays_finds_the_one_that_was_added` was an expected failure, and now also stops the drained relay, to show that the device has learned the way.
`a_device_whose_relays_are_all_lost_finds_the_cluster_at_the_fallback_address` is M9's remaining expected failure with that address set. N200's expected failure demanded D21's old words, and is deleted.
`phones_move_to_drained_or_leaving_nodes_while_the_last_active_one_is_down` checks the new ones, and no longer demands that a drained relay list itself.

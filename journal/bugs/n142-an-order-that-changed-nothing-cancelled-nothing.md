# An order that changed nothing did not cancel its opposite

Bug: N142

Found by: a second independent check of the fix of N125.

**How it showed.** On real relays, a `drain`, a `move` and an `add` waited on a node that was cut off. The operator had second thoughts, and ran `add`, `move` to the old address and `remove` through the others.
Each reported success. When the first node returned, all three old orders were carried out. That breaks promise D102.

**Cause.** A node drops a waiting order only on learning that [a later one about the same node has been recorded](n82-an-old-order-undid-later-ones.md). The list showed what each command asked for, so nothing was recorded.

**Fix.** `add`, `replace`, `drain`, `move` and `remove` note the list's version at the first node that they find ready, and do not return until a later version has recorded their order.
They name that version when they repeat the order, so it is recorded once more and not at each repetition.

**Cost.** A command that changes nothing takes one version of the list for each node, and at least 300 ms. The administrative port has a new order, `since`, which wraps another. No format has changed, nor has the peers' protocol.

**Tests.** `a_command_that_changes_nothing_cancels_an_opposite_order_on_a_cut_off_node`, on real relays, fails without the fix.
`an_order_that_changes_nothing_cancels_its_opposite_on_a_cut_off_node_and_is_recorded_once` has five such pairs in the simulator.
In 400 random mixtures of orders, withdrawals, partitions and commands, run once and not kept, a finished command was undone 11 times with the old rule and never with the new.

**Independent check.** The test on real relays was seen to fail without the fix. On real relays, commands that changed nothing ended, and took one version of the list for each node, also for nodes that were removed or dead.
They outlasted a cold start and a restore to an older list. The check found two older bugs, [N145](n145-an-old-addition-undid-a-later-move.md) and [N146](n146-two-commands-shared-one-draft.md).

# One crash left no node that took devices

Bug: N162

Found by: an independent tester of the operator's tools

**How it showed.** On three real relays, two were drained, or were being replaced. `status` said that writes would go on if one more node was lost. The third crashed, and every shard found a leader, but no node took devices.
Writes stopped until the operator acted, or until history had been rebuilt. That breaks promises P2 and D82.

**Cause.** Only an active node served, whatever had become of the others, while the count of spare nodes went by votes alone.

**Fix.** A drained or leaving node that is caught up [stands in](../../crates/cluster/src/cluster/beat.rs) once it has heard of no caught-up active node for two election timeouts, and sends its devices away as soon as one is back.
So any majority of the voters has a node that serves, and the count is true. A node that stands in lists the drained and leaving nodes to its devices, which would otherwise dial the lost ones every second.
It does not tell its peers that it is fit to lead, so votes and leadership are as before. `drain` counts only active nodes among those that are left to take devices, as it would otherwise never finish.

**Cost.** Promise D21, that a drained node takes no devices, now gives way to P2: such a node takes them while every active node is down, behind, or cut off from it. Only its own status shows that it does.
Writes pause for the 1.2 s that it waits, and for the election, which [could be slow](n180-drained-nodes-split-the-vote.md). A device that has never known its address cannot find it, which is [M9](m9-a-device-could-be-stranded-for-good.md). No format or protocol has changed.

**Tests.** `drained_and_leaving_nodes_serve_only_while_no_active_node_does`, `phones_move_to_drained_or_leaving_nodes_while_the_last_active_one_is_down` and `drained_nodes_take_devices_until_an_active_one_is_back` fail without the fix.
The tester's script now holds in both of its cases.

**Attacked independently** on real relays. That found [N192](n192-stand-ins-did-not-name-their-successors.md). In 29 rounds of kills and pauses, all 1,566 messages arrived once and in one order.

The timer has since gone, as [a drained node always accepts devices](../decisions/draining-is-advice.md).
